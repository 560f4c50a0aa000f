// Creating, opening and listing arrays, and copying boxes in and out.
#include "caller/library/arrays.hpp"

#include <algorithm>

#include "caller/library/boxes_in_bodies.hpp"
#include "caller/library/crew.hpp"
#include "caller/library/deferral.hpp"
#include "caller/library/own_locks.hpp"
#include "caller/library/runtime.hpp"
#include "caller/library/steps.hpp"
#include "caller/library/variable_watch.hpp"
#include "caller/loops/own_changes.hpp"
#include "store/catalog/hidden_names.hpp"
#include "tarn/array.hpp"
#include "tarn/error.hpp"

namespace tarn {
namespace {

using library::checked;

// The array, and the groups that hold the box.
std::pair<loops::Arrays::Pointer, loops::Reach> reach_of(const char* what, detail::Slot slot,
                                                         const layout::Region& box,
                                                         std::size_t bytes) {
  const loops::Arrays::Pointer array = library::array_in(library::program(what), slot);
  if (const auto misfit = library::misfit_of(*array, box, what, bytes)) throw Error(*misfit);
  std::set<GroupId> groups;
  const loops::Arrays::Pointer placed = library::program(what).in_last_tier(array);
  for (const BlockNumber block : array->layout.blocks_in(box))
    groups.insert(placed->layout.group_of(block));
  return {array, {slot, std::move(groups)}};
}

void admit_box(const std::string& what, const loops::KnownArray& array, bool writes) {
  if (library::open_step() == nullptr)
    library::check(what, library::StaticsTurn::admit_access(library::program(what), array, writes));
}

}  // namespace

namespace detail {

AnyArray create(const std::string& name, ElementType type, const AnyDomain& domain,
                const Attributes& attributes) {
  return library::create(name, type, domain, attributes).handle;
}

AnyArray open(const std::string& name, ElementType type, int rank) {
  const auto check = [&](const library::Record& record) {
    library::check_kind(fmt::format("opening \"{}\"", name), record, type, rank);
  };
  return library::open(name, check).handle;
}

int owner_of(const AnyDomain& domain, const Point4& index) {
  loops::Program& program = library::program("Domain::owner");
  const layout::Layout layout(checked("Domain::owner", loops::layout_for(program, domain)));
  if (!layout.contains(index))
    throw Error(fmt::format("index {} is outside a domain of extents {}", layout.text_of(index),
                            layout.text_of(domain.extents)));
  const BlockNumber block = layout.place_of(index).block;
  return static_cast<int>(
      *program.connection->ask<NodeId>([&](store::Client& store, const auto& done) {
        done(store.leader_of(store.group_of(layout, block)));
      }));
}

std::size_t count_in(Slot slot, const Box<kMaxRank>& box) {
  const loops::Arrays::Pointer array = library::array_in(library::program("Array::get"), slot);
  if (const auto misfit = library::misfit_of(*array, box, "Array::get", std::nullopt))
    throw Error(*misfit);
  return Lattice{.count = box.extents}.size();
}

std::size_t count_to_hold(Slot slot, const Box<kMaxRank>& box) {
  if (context.in_body) return library::count_in_body(slot, box);
  const std::size_t count = count_in(slot, box);
  const loops::Arrays::Pointer array = library::array_in(library::program("Array::get"), slot);
  if (count * array->element_size > loops::machine_memory_bytes())
    throw Error(
        fmt::format("cannot get {} GiB of \"{}\" at once, which is more than this machine's "
                    "memory. Get smaller "
                    "boxes, or use a loop",
                    count * array->element_size >> 30, array->spec.name));
  return count;
}

void get(Slot slot, const Box<kMaxRank>& box, std::span<std::byte> values) {
  if (context.in_body) return library::get_in_body(slot, box, values);
  const auto reach = reach_of("Array::get", slot, box, values.size());
  if (values.empty()) return;
  const std::string what = fmt::format("reading from \"{}\"", reach.first->spec.name);
  admit_box(what, *reach.first, false);
  library::in_step(what, reach.second,
                   [&](loops::OpenStep& step) { return step.get(*reach.first, box, values); });
}

void put(Slot slot, const Box<kMaxRank>& box, std::span<const std::byte> values) {
  if (context.in_body) return library::put_in_body(slot, box, values, false);
  const auto reach = reach_of("Array::put", slot, box, values.size());
  if (values.empty()) return;
  const library::Crew::StepLock turn;
  if (library::Deferral* deferral = library::Deferral::open())
    return deferral->add_write(
        [=, copy = std::vector(values.begin(), values.end())] { put(slot, box, copy); },
        values.size());
  const std::string what = fmt::format("writing to \"{}\"", reach.first->spec.name);
  admit_box(what, *reach.first, true);
  library::in_step(what, reach.second,
                   [&](loops::OpenStep& step) { return step.put(*reach.first, box, values); });
  const loops::KnownArray& array = *reach.first;
  if (library::open_step() != nullptr ||
      catalog::is_hidden(library::program(what).arrays.opened_as(array.spec.id)))
    return;
  const Lattice indices{.first = box.first, .count = box.extents};
  const Index first = array.layout.position_of(box.first), count = indices.size();
  if (array.layout.position_of(indices.at(count - 1)) == first + count - 1)
    loops::own_changes().note_elements(array, first, count, /*is_assigned=*/true);
}

}  // namespace detail

void rename(const std::string& from, const std::string& to) {
  loops::Program& program = library::program("tarn::rename");
  library::finish_saves();
  const std::string what = fmt::format(R"(renaming "{}" to "{}")", from, to);
  library::check_new_name(what, to);
  checked(what, program.connection->ask([&](store::Client& store, auto done) {
    store.rename(from, to, std::move(done));
  }));
}

void set_attributes(const std::string& name, const AttributeChanges& changes,
                    const Attributes& expected) {
  loops::Program& program = library::program("tarn::set_attributes");
  library::finish_saves();
  checked(fmt::format("setting attributes of \"{}\"", name),
          program.connection->ask([&](store::Client& store, auto done) {
            store.set_attributes({name, changes, expected}, std::move(done));
          }));
}

void share(const std::string& name, const std::string& user, Right right) {
  loops::Program& program = library::program("tarn::share");
  library::finish_saves();
  checked(fmt::format("sharing \"{}\"", name),
          program.connection->ask([&](store::Client& store, auto done) {
            store.share(name, user, right, std::move(done));
          }));
}

Description describe(const std::string& name) {
  library::program("tarn::describe");
  return library::description_of(library::record_of(name));
}

std::vector<Description> list(const std::string& prefix) {
  loops::Program& program = library::program("tarn::list");
  library::finish_saves_unless_in_step();
  loops::own_changes().note_search(prefix);
  const auto infos =
      checked("listing arrays",
              program.connection->ask<std::vector<catalog::ArrayInfo>>(
                  [&](store::Client& store, auto done) { store.list(prefix, std::move(done)); }));
  std::vector<Description> descriptions;
  std::ranges::transform(infos, std::back_inserter(descriptions), library::description_of);
  return descriptions;
}

bool settle(const CallName& id) {
  loops::Program& program = library::program("tarn::settle");
  // The answer may be what the program needs in order to deal with their failure.
  library::await_saves();
  const std::string what = fmt::format("settling {}", id);
  const bool was_applied =
      checked(what, program.connection->ask<bool>([&](store::Client& store, auto done) {
        store.settle(id, std::move(done));
      }));
  if (!was_applied) library::expect_no_changes_left(id);
  return was_applied;
}

}  // namespace tarn
