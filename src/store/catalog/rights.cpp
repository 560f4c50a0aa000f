#include "store/catalog/rights.hpp"

#include <algorithm>
#include <set>

#include "store/catalog/gather.hpp"
#include "store/replication/membership.hpp"

namespace tarn::catalog {
namespace {

constexpr Duration kDeadline = std::chrono::seconds(1);
constexpr std::size_t kMaxKnown = 1 << 16;
constexpr std::size_t kMaxWaiting = 8192;
constexpr std::size_t kMaxArraysInRequest = 1 << 16;

Status revoked() {
  return fault(Code::kDenied, "this key has been revoked; ask the operator for a new one");
}

// A group knows nothing of such an array, and would give zeros. The caller waits as for a majority,
// since the nodes may yet get their own folders back. That hope ends once a loss is known.
Status foreign(const ClusterMap& map) {
  return fault(map.last_loss.version > 0 ? Code::kNotFound : Code::kNoMajority,
               Reason::kUnknownArray,
               "the catalog does not know the array. Since that was opened, the cluster has been "
               "founded again on empty or other folders, or the catalog has gone back");
}

}  // namespace

Rights::Rights(net::Transport& transport, MapCache& cache, const replication::Host& host)
    : transport_(transport),
      cache_(cache),
      host_(host),
      router_(transport, cache.holders(), kDeadline) {}

Status Rights::check_key(const std::string& user, std::uint32_t generation) {
  if (user.empty()) return {};
  const auto found = cache_.map().users.find(user);
  const bool was_issued =
      found != cache_.map().users.end() && generation <= found->second.generation;
  if (was_issued && (found->second.revoked || generation < found->second.generation))
    return revoked();
  if (was_issued && has_fresh_map_) return {};
  ask_catalog();
  return fault(Code::kBusy,
               "it has not heard from the catalog that this key is valid. If the cluster was "
               "restored from a backup of before the key, ask for a new one");
}

bool Rights::was_refused(const std::string& user, ArrayId array, Right right) const {
  const auto found = known_.find(array);
  return found != known_.end() && !found->second.grant.dropped &&
         found->second.grant.right_of(user) < right;
}

void Rights::check(const std::string& user, Needs needs, std::function<void(const Status&)> then) {
  if (!needs.newest_map && is_current(user, needs) && judge(user, needs).ok()) return then({});
  if (const Status size = check_size(needs); !size.ok()) return then(size);
  if (waiting_.size() + awaiting_voters_.size() >= kMaxWaiting) {
    return then(fault(Code::kBusy, "too many requests are waiting for their rights to be checked"));
  }
  if (!polled_elections_.empty())
    return awaiting_voters_.push_back({user, std::move(needs), std::move(then)});
  waiting_.push_back({user, std::move(needs), std::move(then)});
  ask_catalog();
}

Status Rights::check_size(const Needs& needs) {
  if (needs.arrays.size() <= kMaxArraysInRequest) return {};
  return fault(Code::kLimit, "a request may name {} arrays", kMaxArraysInRequest);
}

void Rights::note_election(GroupId group) {
  if (known_.empty() && !asking_) return;
  unchecked_elections_.insert(++elections_);
  polled_elections_.insert(elections_);
  const replication::Membership members = host_.members(group);
  const auto level = std::make_shared<std::set<NodeId>>();
  const auto one_done = gather(
      members.voters.size(), [this, election = elections_](const Status&) { end_poll(election); });
  for (const NodeId voter : members.voters) {
    net::call(transport_, {voter}, GetRightsVersion{}, {},
              [=, this, election = elections_](const Result<std::uint64_t>& theirs) {
                if (theirs.ok() && *theirs > 0 && *theirs <= version()) level->insert(voter);
                if (replication::most_voters(members,
                                             [&](NodeId node) { return level->contains(node); })) {
                  unchecked_elections_.erase(election);
                  end_poll(election);
                }
                one_done({});
              });
  }
}

void Rights::end_poll(std::uint64_t election) {
  if (polled_elections_.erase(election) == 0) return;
  for (auto& [user, needs, then] : std::exchange(awaiting_voters_, {}))
    check(user, std::move(needs), std::move(then));
}

void Rights::note_own(const RangeSet& ids) {
  if (std::exchange(own_as_of_, cache_.map().unshared_at) != cache_.map().unshared_at)
    own_ids_ = {};
  own_ids_.add(ids);
}

bool Rights::are_own(const Needs& needs) const {
  if (own_as_of_ != cache_.map().unshared_at) return needs.arrays.empty();
  return std::ranges::all_of(
      needs.arrays, [this](const auto& need) { return own_ids_.contains(number(need.first)); });
}

bool Rights::is_current(const std::string& user, const Needs& needs) const {
  if (user.empty()) return are_own(needs);
  return std::ranges::all_of(needs.arrays, [&](const auto& need) {
    const auto found = known_.find(need.first);
    return found != known_.end() && unchecked_elections_.empty() &&
           replication::epoch_of(found->second.version) ==
               replication::epoch_of(cache_.map().version) &&
           (found->second.grant.owner == user || found->second.version >= cache_.map().unshared_at);
  });
}

Status Rights::judge(const std::string& user, const Needs& needs) const {
  if (user.empty()) return are_own(needs) ? Status{} : foreign(cache_.map());
  // A program's workers outlive its connections by a moment.
  const auto found = cache_.map().users.find(user);
  if (found != cache_.map().users.end() && found->second.revoked) return revoked();
  for (const auto& [array, needed] : needs.arrays) {
    const Grant& grant = known_.at(array).grant;
    if (grant.dropped && needs.reads_any_replica) {
      return fault(Code::kNotFound, "the array has been removed");
    }
    // Only then has it been paid for, and has its original's layout.
    if (const auto clone = needs.clones.find(array);
        clone != needs.clones.end() && !grant.dropped && clone->second != grant.original)
      return fault(Code::kDenied, "the catalog has not started such a copy");
    if (grant.dropped || grant.right_of(user) >= needed) continue;
    return fault(Code::kDenied,
                 "{} may not {} an array that belongs to {}. Nothing was written; its owner can "
                 "allow it with `tarn share`",
                 user, needed == Right::read ? "read" : "write", name_of_user(grant.owner));
  }
  return {};
}

void Rights::ask_catalog() {
  if (std::exchange(asking_, true)) return;
  std::set<ArrayId> wanted;
  for (const Question& question : waiting_) {
    for (const auto& [array, needed] : question.needs.arrays) wanted.insert(array);
  }
  const ReadGrants request{cache_.map().version, {wanted.begin(), wanted.end()}};
  router_.call(request, [this, arrays = request.arrays, elections = elections_,
                         questions = std::exchange(waiting_, {})](Result<ReadGrants::Reply> reply) {
    if (reply.ok() && reply->founding != host_.founding())
      reply = fault(Code::kUnreachable, "it is of another founding of the cluster");
    const Status failure = reply.status();
    if (failure.ok()) {
      learn(arrays, std::move(*reply));
      unchecked_elections_.erase(unchecked_elections_.begin(),
                                 unchecked_elections_.upper_bound(elections));
    }
    for (const auto& [user, needs, then] : questions) {
      then(failure.ok()
               ? judge(user, needs)
               : fault(Code::kNoMajority, "cannot ask the catalog who may use an array: {}",
                       failure.message));
    }
    asking_ = false;
    if (!waiting_.empty()) ask_catalog();
  });
}

void Rights::learn(const std::vector<ArrayId>& arrays, ReadGrants::Reply reply) {
  has_fresh_map_ = true;
  if (reply.map) cache_.learn(*reply.map);
  note_own(reply.own_ids);
  if (known_.size() > kMaxKnown) known_.clear();
  reply.grants.resize(arrays.size());
  for (std::size_t position = 0; position < arrays.size(); ++position) {
    known_[arrays[position]] = {std::move(reply.grants[position]), reply.version};
  }
}

}  // namespace tarn::catalog
