#include "caller/library/records.hpp"

#include <future>
#include <random>

#include "caller/library/arrays.hpp"
#include "caller/library/runtime.hpp"
#include "caller/library/steps.hpp"
#include "caller/loops/own_changes.hpp"
#include "store/blocks/doubts.hpp"
#include "store/catalog/hidden_names.hpp"
#include "store/catalog/placement.hpp"
#include "store/catalog/selection.hpp"

namespace tarn::library {
namespace {

std::string opening(const std::string& name) { return fmt::format("opening \"{}\"", name); }

Result<Record> look_up(const std::string& name) {
  loops::Program& running = program("tarn::open");
  finish_saves_unless_in_step();
  return running.connection->ask<Record>(
      [&](store::Client& store, auto done) { store.open(name, std::move(done)); });
}

std::string half_a_token() {
  std::random_device random;
  std::string digits(catalog::kTokenDigits / 2, '0');
  for (char& digit : digits) digit = "0123456789abcdef"[random() % 16];
  return digits;
}

// Ends each hidden name that this program makes.
const std::string& own_mark() {
  static const std::string& mark = *new std::string(half_a_token());
  return mark;
}

// Inside a step it takes a thread of its own, which has none.
void with_bytes(const Record& record,
                const std::function<void(const Array<std::uint8_t, 1>&)>& work) {
  loops::Arrays& arrays = program("tarn::open").arrays;
  std::async(open_step() != nullptr ? std::launch::async : std::launch::deferred, [&] {
    const PrivateHandle handle(arrays, record);
    work(Array<std::uint8_t, 1>(handle_for(handle.array())));
  }).get();
}

}  // namespace

Record record_of(const std::string& name) {
  Result<Record> record = look_up(name);
  if (record.code() == Code::kNotFound) loops::own_changes().note_search(name);
  return checked(opening(name), std::move(record));
}

std::optional<Record> find_record(const std::string& name) {
  Result<Record> record = look_up(name);
  for (const Code code : {Code::kNotFound, Code::kDenied, Code::kInvalid, Code::kLimit})
    if (record.code() == code) return std::nullopt;
  return checked(opening(name), std::move(record));
}

bool is_removable(const std::string& name) {
  Result<Record> record = look_up(name);
  for (const Code code : {Code::kNotFound, Code::kInvalid, Code::kLimit})
    if (record.code() == code) return false;
  const std::string& user = program("tarn::remove").connection->user();
  const std::string what = fmt::format("removing \"{}\"", name);
  if (record.code() != Code::kDenied) check(what, record.status());
  if (record.ok() && (user.empty() || user == record->owner)) return true;
  raise(what, fault(Code::kDenied, "it belongs to {}. Nothing was removed",
                    record.ok() ? catalog::name_of_user(record->owner) : "another user"));
}

void show_use_of(const std::set<std::string>& pending) {
  const auto& connection = program("keeping an array").connection;
  const auto map = connection->map();
  std::vector<net::Request> requests;
  for (const NodeId node : catalog::holders_of(*map, kCatalogGroup))
    for (const std::string& name : pending)
      requests.push_back(net::request({node}, catalog::Open{name}));
  connection->tell_each(std::move(requests));
}

bool does_catalog_answer() {
  loops::Program& running = program("reaching the catalog");
  const auto map = running.connection->map();
  const std::vector<NodeId>& nodes = catalog::replicas_of(*map, kCatalogGroup);
  return 2 * running.calls.silent_among(nodes).size() < nodes.size();
}

std::optional<std::string> name_now(ArrayId array) {
  constexpr std::string_view kWhat = "finding an array's name";
  const auto names = checked(kWhat, program(kWhat).connection->ask<catalog::NamesOf::Reply>(
                                        [&](store::Client& store, auto done) {
                                          store.names_of({array}, std::move(done));
                                        }));
  return names.empty() ? std::nullopt : std::optional(names.begin()->second);
}

Description description_of(const Record& record) {
  const detail::Point4& extents = record.layout.extents;
  return {record.name,
          record.type,
          {extents.end() - record.layout.rank, extents.end()},
          record.attributes,
          record.owner,
          record.shares,
          record.reservation.step == catalog::Reservation::kUndecided,
          record.doubt.exists(),
          record.standing.is_tag,
          record.standing.deleted_s};
}

void check_sound(const Record& record) {
  if (record.doubt.exists()) raise(opening(record.name), blocks::in_doubt("it"));
}

void check_kind(std::string_view what, const Record& record, ElementType type, int rank) {
  if (record.type == type && record.layout.rank == rank) return;
  raise(what, fault(Code::kInvalid,
                    "it holds {} and has rank {}, but was opened as {} of rank {}. "
                    "Change the arguments of tarn::open<T, Rank>",
                    name_of(record.type), record.layout.rank, name_of(type), rank));
}

detail::AnyArray handle_for(const loops::KnownArray& array) {
  const catalog::LayoutSpec& spec = array.spec.layout;
  return {array.spec.slot,
          {spec.rank, spec.distribution, spec.extents, spec.block},
          array.layout.axes()};
}

Record create_record(const std::string& name, ElementType type, const detail::AnyDomain& domain,
                     const Attributes& attributes) {
  loops::Program& running = program("tarn::create");
  finish_saves();
  const std::string what = fmt::format("creating \"{}\"", name);
  check_new_name(what, name);
  const auto map = running.connection->map();
  const Record wanted{
      .name = name,
      .type = type,
      .layout = checked(what, layout::plan(domain, map->share_count(), map->groups_per_share,
                                           running.arrays.layouts())),
      .attributes = attributes};
  return checked(what, running.connection->ask<Record>([&](store::Client& store, auto done) {
    store.create(wanted, std::move(done));
  }));
}

Opened create(const std::string& name, ElementType type, const detail::AnyDomain& domain,
              const Attributes& attributes) {
  Record record = create_record(name, type, domain, attributes);
  const detail::AnyArray handle = handle_for(*program("tarn::create").arrays.add(record));
  return {std::move(record), handle};
}

std::optional<Opened> already_open(const Record& record) {
  const auto known = program("tarn::open").arrays.find(record.id);
  if (!known) return std::nullopt;
  return Opened{record.with_length(known->spec.layout.length()), handle_for(*known)};
}

Opened open(const std::string& name, const std::function<void(const Record&)>& check) {
  loops::Arrays& arrays = program("tarn::open").arrays;
  if (catalog::is_coordinates(name)) {
    raise(
        opening(name),
        fault(Code::kDenied,
              "it holds other arrays' coordinates, which never change. Open one of those arrays"));
  }
  // Another thread may come to know a greater length after the look-up. If the next is short too,
  // the catalog has gone back.
  for (loops::Arrays::Pointer longer;;) {
    Record record = record_of(name);
    check_sound(record);
    if (check) check(record);
    arrays.note_opening(record.id, record.name);
    // If it has grown, its handles are replaced, but not under a step that may have used them.
    if (open_step() != nullptr)
      if (auto known = already_open(record)) return std::move(*known);
    longer = arrays.add(record, longer);
    if (longer->spec.layout == record.layout) return {std::move(record), handle_for(*longer)};
  }
}

std::string hidden_name(std::string_view prefix) {
  return std::string(prefix) + half_a_token() + own_mark();
}

bool is_made_up(const std::string& name) { return name.ends_with(own_mark()); }

void check_new_name(std::string_view what, const std::string& name) {
  check(what, catalog::check_untagged(name));
  if (!catalog::is_reserved(name) || is_made_up(name)) return;
  raise(what, fault(Code::kInvalid,
                    "names that start with {} or {} are for Tarn's own arrays. Choose another",
                    catalog::kPendingPrefix, catalog::kCoordinatesPrefix));
}

Unwritten unwritten_from_now(const std::vector<detail::Slot>& arrays) {
  if (arrays.empty()) return nullptr;
  constexpr std::string_view kWhat = "reading an array";
  loops::Program& running = program(kWhat);
  finish_saves();
  loops::Reach reach;
  blocks::BlockSets all;
  for (const detail::Slot slot : arrays) {
    const auto& array = reach.fixed[slot] = array_in(running, slot);
    all[array->spec.id].add(0, array->layout.block_count());
  }
  const loops::Basis now = checked(kWhat, loops::take_basis(running, reach, {}, {}, false));
  return std::make_shared<store::Unchanged>(now.claim(std::move(all)));
}

Status validate(const Unwritten& claim) {
  if (!claim) return {};
  return program("a computation")
      .connection
      ->ask([&](store::Client& store, auto done) { store.validate(*claim, std::move(done)); })
      .status();
}

bool is_still_true(const Unwritten& claim) { return validate(claim).ok(); }

void create_bytes(const std::string& name, std::string_view bytes) {
  with_bytes(create_record(name, ElementType::uint8, Domain(bytes.size()).erased(), {}),
             [&](const Array<std::uint8_t, 1>& array) {
               array.put({reinterpret_cast<const std::uint8_t*>(bytes.data()), bytes.size()});
             });
}

std::string read_bytes(const Record& record) {
  check_kind(opening(record.name), record, ElementType::uint8, 1);
  std::string bytes;
  with_bytes(record, [&](const Array<std::uint8_t, 1>& array) {
    const std::vector<std::uint8_t> values = array.get();
    bytes.assign(values.begin(), values.end());
  });
  return bytes;
}

}  // namespace tarn::library
