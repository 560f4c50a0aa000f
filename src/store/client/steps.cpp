#include "store/client/steps.hpp"

#include "base/layout/layout.hpp"
#include "store/catalog/hidden_names.hpp"
#include "store/catalog/tiers.hpp"
#include "store/client/call_text.hpp"
#include "store/client/committer.hpp"

namespace tarn::store {
namespace {

Status parted() {
  return fault(Code::kInvalid,
               "it was saved, and part of that may have gone back when a loss was accepted. So "
               "neither answer would be true. Check its arrays");
}

Status unrecorded() {
  return fault(
      Code::kInvalid,
      "there is no record of it, but a copy, or a deleted, undeleted or restored array, "
      "holds writes of a step of this name. Nothing shows that they are all of its writes");
}

template <class Message>
using MessageFor = std::function<Message(GroupId)>;

template <class Message>
MessageFor<Message> to_each(Message message) {
  return [message = std::move(message)](GroupId group) mutable {
    message.group = group;
    return message;
  };
}

// Passes each group's reply to `take`. The first `asked` groups have replied already.
template <class Message>
void ask_heirs(Cluster& cluster, const MessageFor<Message>& message,
               const std::vector<GroupId>& groups,
               const std::function<void(const typename Message::Reply&)>& take, Done<> done,
               std::size_t asked = 0) {
  // Most groups have the same receipts, which would fill memory.
  constexpr std::size_t kAtOnce = Message::kLane == net::Lane::kBulk ? 64 : SIZE_MAX;
  if (groups.empty()) return cluster.give(std::move(done), Nothing{});
  if (asked == groups.size()) return done(Nothing{});
  std::vector<Message> requests(std::min(kAtOnce, groups.size() - asked));
  for (Message& request : requests) request = message(groups[asked++]);
  cluster.call_all(requests, [=, &cluster](const auto& replies) {
    if (replies.code() == Code::kSplit) {
      const RangeSet numbers = Placed{.groups = groups}.group_numbers();
      return ask_heirs(cluster, message, heirs_of(cluster.map(), numbers), take, done);
    }
    if (!replies.ok()) return done(replies.status());
    std::ranges::for_each(*replies, take);
    ask_heirs(cluster, message, groups, take, done, asked);
  });
}

// Only a fresh map can show that every loss was before the step.
void check_writes(Cluster& cluster, const std::string& name, const blocks::NameRecord& record,
                  const Done<blocks::NameRecord>& done, bool is_map_fresh = false) {
  std::vector<blocks::HasWrites> requests = questions_about(name, record, cluster.map());
  if (requests.empty()) return done(record);
  for (blocks::HasWrites& request : requests) request.follows_losses &= is_map_fresh;
  cluster.call_all(requests, [=, &cluster](const Result<std::vector<bool>>& found) {
    if (!found.ok()) return done(found.status());
    blocks::NameRecord checked = record;
    checked.has_lost_writes = std::ranges::count(*found, false) > 0;
    if (!checked.has_lost_writes || is_map_fresh || record.gone.empty()) return done(checked);
    cluster.refresh_map([=, &cluster](const Result<Nothing>& refreshed) {
      refreshed.ok() ? check_writes(cluster, name, record, done, true) : done(refreshed.status());
    });
  });
}

// The record may have been lost, or have expired, or not have been restored.
void confirm_unsaved(Cluster& cluster, const std::string& name, const Done<bool>& done) {
  std::vector<blocks::HasWrites> requests;
  const catalog::GroupRange tier = cluster.map().last_tier();
  for (std::uint32_t group = tier.first; group < tier.end(); ++group)
    requests.push_back({GroupId{group}, name});
  cluster.call_all(requests, [=, &cluster](const Result<std::vector<bool>>& found) {
    if (found.code() == Code::kSplit) return confirm_unsaved(cluster, name, done);
    if (!found.ok()) return done(found.status());
    if (std::ranges::count(*found, true) == 0) return done(false);
    // They may be of a try that has begun since the answer.
    cluster.call(blocks::WasApplied{home_of(cluster.map(), name), name},
                 [done](const Result<blocks::NameRecord>& record) {
                   if (!record.ok()) return done(record.status());
                   if (record->use != blocks::NameUse::kFree) return done(false);
                   done(record->epoch > 0 ? parted() : unrecorded());
                 });
  });
}

}  // namespace

std::vector<GroupId> heirs_of(const catalog::ClusterMap& map, const RangeSet& groups) {
  std::set<GroupId> all;
  for (const auto& [first, end] : groups.runs()) {
    for (std::uint64_t group = first; group < std::min(end, map.groups.size()); ++group) {
      const catalog::GroupRange heirs = catalog::heirs_of(map, static_cast<GroupId>(group));
      for (std::uint32_t heir = heirs.first; heir < heirs.end(); ++heir) all.insert(GroupId{heir});
    }
  }
  return {all.begin(), all.end()};
}

Placed Placed::of(const catalog::ArrayInfo& array, const catalog::ClusterMap& map) {
  if (!layout::reaching(array.layout, 0)) return {array.id};  // It can have no block.
  return {array.id, layout::Layout(catalog::in_last_tier(map, array.layout)).groups()};
}

bool may_be_mark(const catalog::ArrayInfo& array) {
  return array.name.starts_with(kMarksPrefix) && !array.standing.is_tag && array.layout.rank == 1 &&
         array.layout.length() == 1;
}

RangeSet Placed::group_numbers() const {
  RangeSet numbers;
  for (const GroupId group : groups) numbers.add(number(group));
  return numbers;
}

std::vector<blocks::HasWrites> questions_about(const std::string& name,
                                               const blocks::NameRecord& record,
                                               const catalog::ClusterMap& map) {
  std::vector<blocks::HasWrites> requests;
  if (record.is_idle) return requests;
  std::vector<ArrayId> written;
  for (const auto& [array, then] : record.wrote) {
    if (record.gone.contains(array)) continue;
    if (!record.spread.contains(array)) {
      written.push_back(array);
      continue;
    }
    for (const GroupId group : heirs_of(map, record.spread.at(array)))
      requests.push_back({group, name, {array}});
  }
  if (written.empty()) return requests;
  for (const GroupId group : heirs_of(map, record.receipts_in))
    requests.push_back({group, name, written, written.size() < record.wrote.size(),
                        record.map_version > 0 && map.last_loss.version <= record.map_version});
  return requests;
}

void use_of_name(Cluster& cluster, const std::string& name, Done<blocks::NameRecord> done) {
  if (const Status status = check_call_name(name); !status.ok())
    return cluster.give(std::move(done), status);
  const auto check = [=, &cluster](const Result<blocks::NameRecord>& record) {
    if (!record.ok()) return done(record);
    RangeSet groups = record->receipts_in;
    for (const auto& [array, more] : record->spread) groups.add(more);
    const auto has_groups = [groups](const catalog::ClusterMap& map) {
      return !groups.intersects(map.groups.size(), UINT64_MAX);
    };
    cluster.await_map(has_groups, [=, &cluster](const Result<Nothing>& known) {
      known.ok() ? check_writes(cluster, name, *record, done) : done(known.status());
    });
  };
  cluster.call(blocks::WasApplied{home_of(cluster.map(), name), name}, check);
}

void settle_name(Cluster& cluster, const std::string& name, Done<bool> done) {
  if (const Status status = check_call_name(name); !status.ok())
    return cluster.give(std::move(done), status);
  const auto confirm_saved = [=, &cluster](const Result<blocks::NameRecord>& record) {
    if (!record.ok()) return done(record.status());
    if (record->has_lost_writes) return done(parted());
    if (!catalog::is_token_under(blocks::kExtensionsPrefix, name)) return done(true);
    // No group shows whether the catalog has lost the new length.
    cluster.refresh_map([=, &cluster, version = record->map_version](const Result<Nothing>& fresh) {
      if (!fresh.ok()) return done(fresh.status());
      cluster.map().last_loss.version > version ? done(parted()) : done(true);
    });
  };
  cluster.call(blocks::Settle{.group = home_of(cluster.map(), name), .name = name},
               [=, &cluster](const Result<bool>& applied) {
                 if (!applied.ok()) return done(applied);
                 *applied ? use_of_name(cluster, name, confirm_saved)
                          : confirm_unsaved(cluster, name, done);
               });
}

void find_receipts(Cluster& cluster, const std::string& name, const std::vector<Placed>& arrays,
                   Done<blocks::FindReceipts::Reply> done) {
  using Reply = blocks::FindReceipts::Reply;
  blocks::FindReceipts request{.name = name};
  std::set<GroupId> groups;
  for (const Placed& placed : arrays) {
    request.arrays.push_back(placed.array);
    groups.insert(placed.groups.begin(), placed.groups.end());
  }
  const auto all = std::make_shared<Reply>();
  const auto take = [all](const Reply& found) {
    all->holders.insert(found.holders.begin(), found.holders.end());
    all->accepted.insert(found.accepted.begin(), found.accepted.end());
    all->undone.insert(found.undone.begin(), found.undone.end());
    all->perhaps_undone.insert(found.perhaps_undone.begin(), found.perhaps_undone.end());
    all->being_restored.insert(found.being_restored.begin(), found.being_restored.end());
  };
  ask_heirs(cluster, to_each(std::move(request)), {groups.begin(), groups.end()}, take,
            [all, done = std::move(done)](const Result<Nothing>& asked) {
              asked.ok() ? done(std::move(*all)) : done(asked.status());
            });
}

void read_receipts(Cluster& cluster, const Placed& array, const std::map<GroupId, LogIndex>& at,
                   Done<ReceiptKeys> done) {
  const MessageFor<blocks::ReadReceipts> request = [id = array.array, at](GroupId group) {
    blocks::ReadReceipts one{group, id};
    if (at.contains(group)) one.at = at.at(group);
    return one;
  };
  const auto all = std::make_shared<ReceiptKeys>();
  ask_heirs(
      cluster, request, array.groups,
      [all](const auto& keys) { all->insert(keys.begin(), keys.end()); },
      [all, done = std::move(done)](const Result<Nothing>& asked) {
        asked.ok() ? done(std::move(*all)) : done(asked.status());
      });
}

void add_receipts(Cluster& cluster, const Placed& array, ReceiptKeys keys, Done<> done) {
  if (keys.empty()) return cluster.give(std::move(done), Nothing{});
  blocks::AddReceipts request{.array = array.array};
  while (!keys.empty() && request.keys.size() < blocks::AddReceipts::kMostKeys)
    request.keys.push_back(keys.extract(keys.begin()).value());
  ask_heirs(
      cluster, to_each(std::move(request)), array.groups, [](Nothing) {},
      [&cluster, array, rest = std::make_shared<ReceiptKeys>(std::move(keys)),
       done = std::move(done)](const Result<Nothing>& added) {
        added.ok() ? add_receipts(cluster, array, std::move(*rest), done) : done(added);
      });
}

void resume_steps(Cluster& cluster, const Placed& array, Done<> done, bool only_from_restore) {
  ask_heirs(
      cluster,
      to_each(blocks::ResumeSteps{.array = array.array, .only_from_restore = only_from_restore}),
      array.groups, [](Nothing) {}, std::move(done));
}

}  // namespace tarn::store
