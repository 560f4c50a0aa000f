// Extends an array. Its new blocks are written while they lie beyond the extent that the catalog
// shows, and then one edit shows them. docs/internals/layout.md says why that is safe.
#include "tarn/extend.hpp"

#include <random>

#include "caller/library/arrays.hpp"
#include "caller/library/runtime.hpp"
#include "caller/library/steps.hpp"
#include "tarn/step.hpp"

namespace tarn::detail {
namespace {

using catalog::Reservation;
using library::checked;

constexpr std::size_t kBytesClearedInStep = std::size_t{256} << 20;

CallName new_step_name() {
  std::random_device random;
  return fmt::format("extension {:08x}{:08x}{:08x}{:08x}", random(), random(), random(), random());
}

// Gives the program a handle on a longer array, which ends with this unless it is kept.
class LongerHandle {
 public:
  LongerHandle(loops::Arrays& arrays, const catalog::ArrayInfo& longer)
      : arrays_(arrays), before_(arrays.find(longer.id)), array_(arrays.add(longer)) {}
  LongerHandle(const LongerHandle&) = delete;
  ~LongerHandle() {
    if (!is_kept_) arrays_.put_back(array_->spec.slot, before_);
  }

  const loops::KnownArray& array() const { return *array_; }
  void keep() { is_kept_ = true; }

 private:
  loops::Arrays& arrays_;
  const loops::Arrays::Pointer before_;
  const loops::Arrays::Pointer array_;
  bool is_kept_ = false;
};

class Extension {
 public:
  Extension(std::string what, loops::Program& program, catalog::ArrayInfo info, Attributes expected)
      : what_(std::move(what)),
        program_(program),
        info_(std::move(info)),
        expected_(std::move(expected)),
        first_(info_.layout.length()) {}

  AnyArray run(Index count, const Fill& fill, const AttributeChanges& changes) {
    const catalog::ArrayInfo longer = longer_by(count);
    clear_leftovers();
    LongerHandle handle(program_.arrays, longer);
    const AnyArray array = library::handle_for(handle.array());
    write(
        first_ + count, [&] { fill(array, first_); }, Reservation{});
    edit(first_ + count, {}, changes);
    handle.keep();
    return array;
  }

 private:
  catalog::ArrayInfo longer_by(Index count) const {
    catalog::ArrayInfo longer = info_;
    longer.layout = checked(what_, layout::extended(info_.layout, count));
    return longer;
  }

  void edit(Index length, const Reservation& next, const AttributeChanges& changes = {}) {
    const catalog::SetAttributes change{
        info_.name, changes, expected_,
        catalog::Extend{info_.id, first_, info_.reservation.step, length, next}};
    checked(what_, program_.connection->ask([&](store::Client& store, auto done) {
      store.set_attributes(change, std::move(done));
    }));
    info_.reservation = next;
  }

  // Runs a step that may write up to `end`, in place of the last one that might. If it surely wrote
  // nothing, the reservation becomes `otherwise`.
  void write(Index end, const std::function<void()>& closure, const Reservation& otherwise) {
    if (info_.reservation.exists()) settle(info_.reservation.step);
    edit(first_, {new_step_name(), end});
    try {
      if (step(named(info_.reservation.step), closure)) return;
    } catch (const OutcomeUnknown& error) {
      throw Error(fmt::format("{}: the array is as long as it was, since {}", what_, error.what()));
    } catch (const library::RuledOut&) {
      // Only a rival settles this step, and it may not yet have changed the reservation.
    } catch (...) {
      if (!finds_itself_overtaken(otherwise)) throw;
    }
    throw Conflict(fmt::format("{}: another program changed it meanwhile", what_));
  }

  // Tries to change the reservation. If that fails, the next extension clears up.
  bool finds_itself_overtaken(const Reservation& next) {
    try {
      edit(first_, next);
      return false;
    } catch (const Conflict&) {
      return true;
    } catch (const Error&) {
      return false;
    }
  }

  // Zeroes what an extension that never ended may have saved.
  void clear_leftovers() {
    if (!info_.reservation.exists()) return;
    const Index end = info_.reservation.end;
    const LongerHandle handle(program_.arrays, longer_by(end - first_));
    const loops::KnownArray& array = handle.array();
    const std::vector<std::byte> zeros(array.shape.bytes());
    const BlockNumber batch = std::max<std::size_t>(1, kBytesClearedInStep / zeros.size());
    const BlockNumber blocks = array.layout.block_count();
    for (BlockNumber next = layout::Layout(info_.layout).block_count(); next < blocks;) {
      const auto clear_batch = [&] {
        for (const BlockNumber last = std::min(next + batch, blocks); next < last; ++next) {
          const Lattice indices = array.layout.indices_of(next);
          put(array.spec.slot, {indices.first, indices.count},
              std::span(zeros).first(indices.size() * array.element_size));
        }
      };
      write(end, clear_batch, Reservation(info_.reservation));
    }
  }

  const std::string what_;
  loops::Program& program_;
  catalog::ArrayInfo info_;
  const Attributes expected_;
  const Index first_;
};

}  // namespace

AnyArray extend(const std::string& name, ElementType type, int rank, Index count, const Fill& fill,
                const AttributeChanges& changes, const Attributes& expected) {
  loops::Program& program = library::program("tarn::extend");
  const std::string what = fmt::format("extending \"{}\"", name);
  if (library::open_step() != nullptr)
    throw Error("tarn::extend can't be used inside a step. Its own function is one");
  library::finish_saves();
  catalog::ArrayInfo info = library::record_of(what, program, name, type, rank);
  if (info.attributes.contains(catalog::kCoordinatesKey) &&
      !changes.contains(catalog::kCoordinatesKey))
    library::raise(what, fault(Code::kInvalid,
                               "it has coordinates, which must grow with it. Use the form of "
                               "tarn::extend in <tarn/files.hpp>"));
  return Extension(what, program, std::move(info), expected).run(count, fill, changes);
}

}  // namespace tarn::detail
