#include "store/catalog/purger.hpp"

#include "store/catalog/discarding.hpp"
#include "store/catalog/gather.hpp"
#include "store/catalog/limits.hpp"

namespace tarn::catalog {
namespace {

// From when a group drops an array until its replicas can use the room again.
constexpr Duration kTimeToFree = std::chrono::seconds(2);
constexpr net::CallOptions kQuestionOptions{.timeout = std::chrono::seconds(5)};

// They are taken from the groups in proportion to their sizes.
storage::Usage without_bytes(storage::Usage usage, std::uint64_t freed) {
  double held = 0;
  for (const auto& [group, bytes] : usage.bytes) held += static_cast<double>(bytes);
  for (auto& [group, bytes] : usage.bytes) {
    const double kept = std::max(0.0, 1 - static_cast<double>(freed) / held);
    bytes = static_cast<std::uint64_t>(static_cast<double>(bytes) * kept);
  }
  if (usage.room) *usage.room += freed;
  return usage;
}

// What no program that keeps to the library would have there: an array of far more bytes than it is
// charged for, or unsaved uploads of more than a few versions of all that their user may write.
std::uint64_t bytes_beyond_quotas(const State& state, const blocks::Leftovers& disk) {
  constexpr std::uint64_t kVersions = 4;
  const auto beyond = [](std::uint64_t bytes, std::uint64_t one_version) {
    return bytes - kVersions * std::min(one_version, bytes / kVersions);
  };
  const Directory& directory = state.directory();
  std::uint64_t excess = 0;
  for (const auto& [id, bytes] : disk.current) {
    const ArrayInfo* array = directory.find(id);
    if (array != nullptr) excess += beyond(bytes, std::max(bytes_of(*array), storage::kPageSize));
  }
  for (const auto& [name, user] : state.map().users) {
    const auto unsaved = disk.unsaved.find(state.map().number_of(name));
    if (!user.quota_bytes || unsaved == disk.unsaved.end()) continue;
    if (unsaved->second / kVersions > *user.quota_bytes)
      excess +=
          beyond(unsaved->second, std::max(*user.quota_bytes, directory.bytes_writable_by(name)));
  }
  return excess;
}

}  // namespace

entry::Apply::Keeping Purger::keeping() const {
  if (keep_for_ == Duration::zero()) return {};
  return {std::max(scheduler_.unix_seconds(), 1U)};
}

// The two clocks must agree, so a leap of either can only make an array last longer.
void Purger::tidy(bool is_room_needed) {
  const Directory& directory = replica_.state().directory();
  const std::chrono::seconds now(scheduler_.unix_seconds());
  std::set<ArrayId> expired;
  for (const ArrayInfo* array : directory.deleted(keep_for_ / std::chrono::seconds(1))) {
    if (std::chrono::seconds(array->standing.deleted_s) + keep_for_ < now)
      expired.insert(array->id);
  }
  const bool was_freeing = is_freeing();
  if (!expired.empty()) {
    purge({std::move(expired), {.have_expired = true}}, [](const Result<bool>&) {});
  } else if (is_room_needed && !was_freeing && !is_asking_) {
    make_room_for(RoomFor::kUpkeep, [](const Result<bool>&) {});
  }
}

void Purger::make_room_for(RoomFor need, Done<bool> done) {
  if (!replica_.leading()) return done(replica_.not_leader());
  if (is_freeing()) return done(true);
  if (!replica_.state().directory().has_deleted()) return done(false);
  unasked_.emplace_back(need, std::move(done));
  ask_nodes();
}

void Purger::ask_nodes() {
  if (unasked_.empty() || std::exchange(is_asking_, true)) return;
  IsShortOfRoom question;
  for (const auto& [need, waiter] : unasked_) question.need = std::max(question.need, need);
  const auto answer = [this, waiters = std::exchange(unasked_, {})](const Result<bool>& is_coming) {
    for (const auto& [need, waiter] : waiters) waiter(is_coming);
    is_asking_ = false;
    ask_nodes();
  };
  if (!replica_.leading()) return answer(replica_.not_leader());
  find_leftovers(question, [this, answer](const Disks& disks) {
    disks.empty() ? answer(false) : make_room(disks, answer);
  });
}

void Purger::make_room_for_moves(Usages usages, std::set<NodeId> unwanted) {
  // One that has yet to start may have all the room that is needed.
  const auto is_unheard = [&](const Member& member) {
    return !usages.contains(member.id) && !unwanted.contains(member.id);
  };
  if (is_freeing() || !replica_.state().directory().has_deleted() ||
      std::ranges::any_of(replica_.state().map().members, is_unheard))
    return;
  find_leftovers({.is_for_moves = true}, [this, usages = std::move(usages),
                                          unwanted = std::move(unwanted)](const Disks& disks) {
    Usages purged = usages;
    for (const auto& [node, disk] : disks) {
      std::uint64_t bytes = 0;
      for (const auto& [array, held] : disk.of_arrays) bytes += held;
      if (purged.contains(node)) purged[node] = without_bytes(purged[node], bytes);
    }
    if (room_lacking(replica_.state().map(), purged, unwanted) == 0)
      make_room(disks, [](const Result<bool>&) {});
  });
}

void Purger::find_leftovers(IsShortOfRoom question, const std::function<void(const Disks&)>& then) {
  const Directory& directory = replica_.state().directory();
  question.arrays = directory.dropping();
  for (const ArrayInfo* array : directory.deleted()) question.arrays.insert(array->id);
  const net::Request request = net::request({}, question);
  std::vector<net::Request> requests;
  for (const Member& member : replica_.state().map().members)
    requests.emplace_back(request).to = {.node = member.id};
  const auto disks = std::make_shared<Disks>();
  const auto one_done = gather(requests.size(), [then, disks](const Status&) { then(*disks); });
  transport_.call_each(std::move(requests), kQuestionOptions,
                       [this, disks, one_done, members = replica_.state().map().members](
                           std::size_t position, Result<Buffer> bytes) {
                         auto reply = net::parse<IsShortOfRoom::Reply>(std::move(bytes));
                         if (reply.ok() && *reply && !is_flooded(**reply))
                           (*disks)[members[position].id] = std::move(**reply);
                         one_done({});
                       });
}

// Such a disk would not be nearly full if everybody kept to their quota, so it costs nobody an
// array.
bool Purger::is_flooded(const blocks::Leftovers& disk) const {
  return bytes_beyond_quotas(replica_.state(), disk) > disk.margin;
}

// Half of what the deleted arrays take on these disks. A user who keeps more in old versions than
// any other has deleted is to lose those instead: see blocks::FreeSpace. The operator's don't
// count, as a backup's give way to nobody.
std::set<ArrayId> Purger::choose(const Disks& disks) const {
  const Directory& directory = replica_.state().directory();
  std::map<ArrayId, std::uint64_t> of_arrays;
  std::map<std::string, std::uint64_t> of_users;
  for (const auto& [node, disk] : disks) {
    for (const auto& [array, bytes] : disk.of_arrays)
      of_arrays[directory.heir_of(array).value_or(array)] += bytes;
    for (const auto& [array, bytes] : disk.unkept) of_arrays[array] += bytes;
    for (const auto& [user, bytes] : disk.kept_by) of_users[user] += bytes;
  }
  Discarding room;
  for (const ArrayInfo* array : directory.deleted()) {
    // One that has no blobs of its own may still have patches.
    room.add_deleted(array->owner, array->id, std::exchange(of_arrays[array->id], 0) + 1);
  }
  for (const auto& [array, bytes] : of_arrays) {
    if (bytes == 0) continue;
    const auto purged = undropped_.find(array);
    of_users[purged != undropped_.end() ? purged->second : directory.grant_of(array).owner] +=
        bytes;
  }
  for (const auto& [user, bytes] : of_users)
    if (!user.empty()) room.add_other(user, bytes);
  const std::vector<ArrayId> chosen = room.discard_down_to(room.deleted() / 2);
  return {chosen.begin(), chosen.end()};
}

void Purger::make_room(const Disks& disks, Done<bool> done) {
  if (!replica_.leading()) return done(replica_.not_leader());
  if (is_freeing()) return done(true);
  std::set<ArrayId> arrays = choose(disks);
  if (arrays.empty()) return done(false);
  purge({std::move(arrays)}, std::move(done));
}

void Purger::purge(const entry::Purge& entry, Done<bool> done) {
  std::map<ArrayId, std::string> owners;
  for (const ArrayId id : entry.arrays) owners[id] = replica_.state().directory().find(id)->owner;
  replica_.propose(entry, [this, owners, done = std::move(done)](const Result<Outcome>& logged) {
    if (logged.code() == Code::kNoSpace) return done(false);
    if (!logged.ok()) return done(logged.status());
    undropped_.insert(owners.begin(), owners.end());
    freed_by_ = scheduler_.now() + kTimeToFree;
    janitor_.take_up();
    done(true);
  });
}

// Drops that make no progress, for want of some group, keep nobody waiting.
bool Purger::is_freeing() {
  const std::set<ArrayId>& dropping = replica_.state().directory().dropping();
  const Time now = scheduler_.now();
  if (std::erase_if(undropped_, [&](const auto& item) { return !dropping.contains(item.first); }) >
          0 &&
      now < freed_by_)
    freed_by_ = now + kTimeToFree;
  return now < freed_by_;
}

}  // namespace tarn::catalog
