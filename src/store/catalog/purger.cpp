#include "store/catalog/purger.hpp"

#include "store/catalog/discarding.hpp"
#include "store/catalog/gather.hpp"
#include "store/catalog/limits.hpp"

namespace tarn::catalog {
namespace {

// From when a group drops an array until its replicas can use the room again.
constexpr Duration kTimeToFree = std::chrono::seconds(2);
constexpr Duration kRestAfterVainUpkeep = std::chrono::seconds(10);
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
// charged for.
std::uint64_t bytes_beyond_quotas(const Directory& directory, const blocks::Leftovers& disk) {
  constexpr std::uint64_t kVersions = 4;
  std::uint64_t excess = 0;
  for (const auto& [id, bytes] : disk.current) {
    const ArrayInfo* array = directory.find(id);
    if (array == nullptr) continue;
    const std::uint64_t charged = std::max(bytes_of(*array), storage::kPageSize);
    excess += bytes - kVersions * std::min(charged, bytes / kVersions);
  }
  return excess;
}

// With their deleted arrays.
std::set<std::string> users_beyond_quotas(const State& state) {
  std::set<std::string> users;
  const auto has_quota = [](const auto& user) { return user.second.quota_bytes.has_value(); };
  if (std::ranges::none_of(state.map().users, has_quota)) return users;
  ListUse::Reply use = state.directory().use();
  for (const auto& [name, user] : state.map().users) {
    const std::uint64_t quota = user.quota_bytes.value_or(UINT64_MAX);
    if (use[name].deleted > quota - std::min(quota, use[name].arrays)) users.insert(name);
  }
  return users;
}

}  // namespace

entry::Apply::Keeping Purger::keeping() const {
  if (keep_for_ == Duration::zero()) return {};
  return {std::max(scheduler_.unix_seconds(), 1U)};
}

// The two clocks must agree, so a leap of either can only make an array last longer. But a date of
// removal that has yet to come is no evidence.
void Purger::tidy(bool is_room_needed) {
  unfinished_.review();
  if (!is_room_needed) has_waited_ = false;
  const Directory& directory = replica_.state().directory();
  const std::chrono::seconds now(scheduler_.unix_seconds());
  std::set<ArrayId> expired;
  for (const ArrayInfo* array : directory.deleted(keep_for_ / std::chrono::seconds(1))) {
    const std::chrono::seconds removed(array->standing.deleted_s);
    if (removed + keep_for_ < now || removed > now) expired.insert(array->id);
  }
  const bool was_freeing = is_freeing();
  if (!expired.empty()) {
    purge({std::move(expired), {.have_expired = true}}, [](const Result<bool>&) {});
  } else if (is_room_needed && !was_freeing && !is_asking_ && directory.has_deleted() &&
             scheduler_.now() >= next_upkeep_) {
    const auto rest = [this](const Result<bool>& is_coming) {
      if (is_coming.ok() && !*is_coming) next_upkeep_ = scheduler_.now() + kRestAfterVainUpkeep;
    };
    unasked_.push_back({{RoomFor::kUpkeep, ProgramClass::kBackground}, {}, rest});
    ask_nodes();
  }
}

void Purger::make_room_for(MakeRoom request, const std::string& user, Done<bool> done) {
  if (!replica_.leading()) return done(replica_.not_leader());
  if (request.need == RoomFor::kQuota) return unfinished_.give_way(user, std::move(done));
  if (is_freeing()) return done(true);
  request.program_class =
      std::min(request.program_class, highest_class(replica_.state().map(), user));
  const auto or_else_unfinished = [this, user, done](const Result<bool>& is_coming) {
    if (!is_coming.ok() || *is_coming) return done(is_coming);
    unfinished_.give_way(user, [this, done](const Result<bool>& has_given) {
      if (has_given.ok() && *has_given) freed_by_ = scheduler_.now() + kTimeToFree;
      done(has_given);
    });
  };
  unasked_.push_back({request, user, or_else_unfinished});
  ask_nodes();
}

void Purger::ask_nodes() {
  if (unasked_.empty() || std::exchange(is_asking_, true)) return;
  IsShortOfRoom question;
  Pressure pressure;
  for (const auto& [request, user, waiter] : unasked_) {
    if (request.need == RoomFor::kUpkeep) continue;
    question.need = std::max(question.need, request.need);
    question.program_class = std::max(question.program_class, request.program_class);
    pressure.users.insert(user);
    if (request.need == RoomFor::kWrite) {
      pressure.savers.insert(user);
      pressure.highest_save = std::max(pressure.highest_save, request.program_class);
    }
    pressure.is_urgent |= user.empty() || request.program_class == ProgramClass::kReserved;
  }
  const auto answer = [this, askers = std::exchange(unasked_, {})](const Result<bool>& is_coming) {
    for (const Asker& asker : askers) asker.done(is_coming);
    is_asking_ = false;
    ask_nodes();
  };
  if (!replica_.leading()) return answer(replica_.not_leader());
  find_leftovers(question, [this, pressure, answer](const Disks& disks) {
    disks.empty() ? answer(false) : make_room(disks, pressure, answer);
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
      make_room(disks, {.is_urgent = true}, [](const Result<bool>&) {});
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
  transport_.call_each(
      std::move(requests), kQuestionOptions,
      [this, disks, one_done, members = replica_.state().map().members](std::size_t position,
                                                                        Result<Buffer> bytes) {
        auto reply = net::parse<IsShortOfRoom::Reply>(std::move(bytes));
        if (reply.ok() && *reply && ((*reply)->has_ended_workers || !is_flooded(**reply)))
          (*disks)[members[position].id] = std::move(**reply);
        one_done({});
      });
}

// Such a disk would not be nearly full if everybody kept to their quota, so it costs nobody an
// array.
bool Purger::is_flooded(const blocks::Leftovers& disk) const {
  return bytes_beyond_quotas(replica_.state().directory(), disk) > disk.margin;
}

// Half of what the deleted arrays that may go take on these disks. A user who keeps more in old
// versions than any other has deleted is to lose those instead: see blocks::FreeSpace. The
// operator's don't count, as a backup's give way to nobody. Nor does anybody lose an array to
// another's unsaved writes.
std::set<ArrayId> Purger::choose(const Disks& disks, Pressure pressure) const {
  const Directory& directory = replica_.state().directory();
  std::map<UserNumber, std::string> names;
  for (const auto& [name, user] : replica_.state().map().users) names[user.number] = name;
  std::map<ArrayId, std::uint64_t> of_arrays;
  std::map<std::string, std::uint64_t> of_users;
  std::map<std::string, std::uint64_t> unsaved;
  std::map<std::string, std::uint64_t> in_all;
  for (const auto& [node, disk] : disks) {
    for (const auto& [array, bytes] : disk.of_arrays)
      of_arrays[directory.heir_of(array).value_or(array)] += bytes;
    for (const auto& [array, bytes] : disk.unkept) of_arrays[array] += bytes;
    for (const auto& [user, bytes] : disk.kept_by) of_users[user] += bytes;
    for (const auto& [user, bytes] : disk.unsaved) unsaved[names[user]] += bytes;
    for (const auto& [id, bytes] : disk.current)
      if (const ArrayInfo* array = directory.find(id)) in_all[array->owner] += bytes;
  }
  for (const auto* part : {&of_users, &unsaved})
    for (const auto& [user, bytes] : *part) in_all[user] += bytes;
  std::map<std::string, std::uint64_t> deleted;
  for (const ArrayInfo* array : directory.deleted()) {
    // One that has no blobs of its own may still have patches.
    deleted[array->owner] += ++of_arrays[array->id];
    in_all.try_emplace(array->owner);
  }
  if (deleted.empty()) return {};
  if (pressure.users.empty()) {
    pressure.users.insert(
        std::ranges::max_element(in_all, {}, [](const auto& item) { return item.second; })->first);
  }
  const std::set<std::string> beyond = users_beyond_quotas(replica_.state());
  const auto may_lose = [&](const std::string& owner) {
    return pressure.is_urgent || pressure.users.contains(owner) || beyond.contains(owner) ||
           pressure.highest_save > highest_class(replica_.state().map(), owner) ||
           std::ranges::any_of(pressure.savers,
                               [&](const auto& user) { return deleted[owner] > in_all[user]; });
  };
  Discarding room;
  for (const ArrayInfo* array : directory.deleted()) {
    const std::uint64_t bytes = std::exchange(of_arrays[array->id], 0);
    if (may_lose(array->owner)) room.add_deleted(array->owner, array->id, bytes);
  }
  for (const auto& [array, bytes] : of_arrays) {
    if (bytes == 0) continue;
    const auto purged = undropped_.find(array);
    of_users[purged != undropped_.end() ? purged->second : directory.grant_of(array).owner] +=
        bytes;
  }
  for (const auto& [user, bytes] : of_users)
    if (!user.empty()) room.add_other(user, bytes);
  for (const auto& [user, bytes] : unsaved)
    if (!pressure.users.contains(user)) room.add_other(user, bytes);
  const std::vector<ArrayId> chosen = room.discard_down_to(room.deleted() / 2);
  return {chosen.begin(), chosen.end()};
}

void Purger::make_room(const Disks& disks, const Pressure& pressure, Done<bool> done) {
  if (!replica_.leading()) return done(replica_.not_leader());
  if (std::ranges::any_of(disks, [](const auto& disk) { return disk.second.has_ended_workers; }))
    freed_by_ = scheduler_.now() + kTimeToFree;
  if (is_freeing()) return done(true);
  std::set<ArrayId> arrays = choose(disks, pressure);
  // For a moment after a spill has gone, its disk still seems full and its user seems to hold
  // nothing. So a shortage must last before it costs anybody else an array.
  const bool costs_others = std::ranges::any_of(arrays, [&](ArrayId array) {
    return !pressure.users.contains(replica_.state().directory().find(array)->owner);
  });
  const bool has_waited = std::exchange(has_waited_, costs_others);
  if (arrays.empty()) return done(false);
  if (costs_others && !has_waited && !pressure.is_urgent && !replica_.state().map().users.empty()) {
    freed_by_ = scheduler_.now() + kTimeToFree;
    return done(true);
  }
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
