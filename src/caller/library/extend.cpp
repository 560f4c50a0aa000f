// Extends an array. One step writes the new blocks, and its commit alone decides: just before it,
// the step claims the array in the catalog. docs/internals/layout.md says why that is safe.
#include "tarn/extend.hpp"

#include "caller/library/arrays.hpp"
#include "caller/library/runtime.hpp"
#include "caller/library/steps.hpp"
#include "store/catalog/directory.hpp"
#include "tarn/step.hpp"

namespace tarn {
namespace library {
namespace {

constexpr std::size_t kBytesClearedInStep = std::size_t{256} << 20;

std::string extending(const std::string& name) { return fmt::format("extending \"{}\"", name); }

Status send(loops::Program& program, const catalog::Amend& amend) {
  return program.connection
      ->ask([&](store::Client& store, auto done) { store.amend(amend, std::move(done)); })
      .status();
}

Record longer_by(Record record, Index count) {
  record.layout = checked(extending(record.name), layout::extended(record.layout, count));
  return record;
}

// Runs a step that may write beyond the array's length. It is saved along with `amend`, or neither
// is.
void save_with(loops::Program& program, const Record& record, catalog::Amend amend,
               const std::function<void()>& closure) {
  const std::string what = extending(record.name);
  const CallName name = hidden_name("extension ");
  Status refusal;
  const auto claim = [&](store::Commit& commit) -> Status {
    commit.naming.wrote.emplace(record.id, record.name);  // So the name's record lasts as it does.
    amend.decider = {name, commit.transaction.id};
    refusal = send(program, amend);
    return refusal.ok() ? refusal : Status{Code::kRuledOut, refusal.message};  // No more tries.
  };
  try {
    step(named(name), [&] {
      preparing([&] {
        // The step has its snapshot, so if no rival has committed yet, the new part holds zeros.
        check(what, send(program, {record.id, amend.length, amend.new_length, {}, amend.expected}));
        open_step()->before_commit(claim);
        closure();
      });
    });
  } catch (const Error&) {
    preparing([&] { check(what, refusal); });
    throw;
  }
}

// Zeroes what an extension by an earlier release saved, but never showed.
void clear_leftovers(loops::Program& program, const Record& record) {
  const Index length = record.layout.length();
  const PrivateHandle handle(program.arrays, longer_by(record, record.reservation.end - length));
  const loops::KnownArray& array = handle.array();
  const std::vector<std::byte> zeros(array.shape.bytes());
  const BlockNumber batch = std::max<std::size_t>(1, kBytesClearedInStep / zeros.size());
  const BlockNumber blocks = array.layout.block_count();
  for (BlockNumber next = layout::Layout(record.layout).block_count(); next < blocks;) {
    save_with(program, record, {record.id, length, length}, [&] {
      for (const BlockNumber last = std::min(next + batch, blocks); next < last; ++next) {
        const detail::Lattice indices = array.layout.indices_of(next);
        detail::put(array.spec.slot, {indices.first, indices.count},
                    std::span(zeros).first(indices.size() * array.element_size));
      }
    });
  }
}

}  // namespace

void check_extension(const Record& record, Index count) {
  if (open_step() != nullptr)
    throw Error("tarn::extend can't be used inside a step. Its own function is one");
  finish_saves();
  longer_by(record, count);
}

Opened extend(const Record& record, Index count, const detail::Fill& fill,
              const Relabelling& relabelling) {
  loops::Program& running = program("tarn::extend");
  check_extension(record, count);
  if (record.reservation.exists()) preparing([&] { clear_leftovers(running, record); });
  const Index first = record.layout.length();
  const catalog::Amend amend{record.id, first, first + count, relabelling.changes,
                             relabelling.expected};
  Record longer = catalog::amended(longer_by(record, count), amend);
  if (count > 0) longer.reservation = {};
  PrivateHandle handle(running.arrays, longer);
  save_with(running, record, amend, [&] { fill(handle_for(handle.array()), first); });
  return {std::move(longer), handle.keep()};
}

void relabel(const Record& record, const Relabelling& relabelling) {
  loops::Program& running = program("tarn::set_coordinate");
  finish_saves();
  const Index length = record.layout.length();
  check(fmt::format("setting attributes of \"{}\"", record.name),
        send(running, {record.id, length, length, relabelling.changes, relabelling.expected}));
}

}  // namespace library

detail::AnyArray detail::extend(const std::string& name, ElementType type, int rank, Index count,
                                const Fill& fill) {
  library::program("tarn::extend");
  const std::string what = library::extending(name);
  const library::Record record = library::record_of(name);
  library::check_kind(what, record, type, rank);
  if (record.attributes.contains(catalog::kCoordinatesKey))
    library::raise(what, fault(Code::kInvalid,
                               "it has coordinates, which must grow with it. Use the form of "
                               "tarn::extend in <tarn/files.hpp>"));
  return library::extend(record, count, fill, {.expected = {{catalog::kCoordinatesKey, ""}}})
      .handle;
}

}  // namespace tarn
