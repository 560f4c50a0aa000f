#include "store/server/kinship.hpp"

#include <algorithm>

namespace tarn::server {
namespace {

using replication::ReplicaStatus;

constexpr net::CallOptions kAskOptions{.timeout = std::chrono::seconds(3)};

Excerpt excerpt_of(const replication::Host& host, const ReplicaStatus& replica) {
  return replication::excerpt_of(*host.entries(replica.group), replica.commit_index);
}

}  // namespace

CompareLogs::Reply compare_logs(const replication::Host& host, bool has_identity,
                                const CompareLogs& request) {
  CompareLogs::Reply reply;
  for (const ReplicaStatus& replica : host.status()) {
    const auto theirs = request.logs.find(replica.group);
    if (theirs == request.logs.end() || !host.has_saved(replica.group)) continue;
    Excerpt own = excerpt_of(host, replica);
    const Likeness likeness =
        has_identity ? Likeness::kContradictory
                     : compare(*host.entries(replica.group), replica.commit_index, theirs->second);
    reply[replica.group] = {likeness, std::move(own)};
  }
  return reply;
}

// Its voters, unless none of the others is a member: it may be of a cluster with other nodes. One
// that answers with a log is a member, however old this node's cluster.toml is.
std::vector<NodeId> Kinship::judges_of(const ReplicaStatus& replica,
                                       const std::set<NodeId>& members) const {
  const std::vector<NodeId>& voters = replica.members.voters;
  const auto is_member = [&](NodeId voter) {
    const auto answer = answers_.find(voter);
    return members.contains(voter) ||
           (answer != answers_.end() && answer->second.contains(replica.group));
  };
  const bool has_peer = voters.empty() || std::ranges::any_of(voters, is_member);
  return has_peer ? voters : std::vector(members.begin(), members.end());
}

void Kinship::ask(const std::set<NodeId>& members, const Task& heard) {
  CompareLogs request;
  std::set<NodeId> voters;
  for (const ReplicaStatus& replica : host_.status()) {
    request.logs[replica.group] = excerpt_of(host_, replica);
    for (const NodeId judge : judges_of(replica, members)) voters.insert(judge);
    voters.insert(replica.members.voters.begin(), replica.members.voters.end());
  }
  for (const NodeId node : voters) {
    if (node == self_ || !asking_.insert(node).second) continue;
    net::call(transport_, {node}, request, kAskOptions,
              [=, this](const Result<CompareLogs::Reply>& reply) {
                asking_.erase(node);
                if (!reply.ok() || is_over_) return;
                std::map<GroupId, Likeness>& answer = answers_[node] = {};
                for (const auto& [group, own] : request.logs) {
                  const auto theirs = reply->find(group);
                  if (theirs == reply->end() || host_.entries(group) == nullptr) continue;
                  const auto& [said, excerpt] = theirs->second;
                  const Likeness seen = compare(*host_.entries(group), own.commit.index, excerpt);
                  answer[group] = seen >= Likeness::kAlike ? std::max(said, seen) : said;
                }
                heard();
              });
  }
}

Kinship::Verdict Kinship::verdict(const std::set<NodeId>& members) const {
  std::set<Verdict> verdicts;
  for (const ReplicaStatus& replica : host_.status()) verdicts.insert(verdict_on(replica, members));
  if (verdicts.contains(Verdict::kStranger)) return Verdict::kStranger;
  if (verdicts.contains(Verdict::kDisputed)) return Verdict::kDisputed;
  const auto vouches = [](const auto& answer) {
    Likeness most = Likeness::kNone;
    for (const auto& [group, likeness] : answer.second) most = std::max(most, likeness);
    return most == Likeness::kAlike;
  };
  const bool is_kin =
      !verdicts.contains(Verdict::kUnknown) || std::ranges::any_of(answers_, vouches);
  return is_kin ? Verdict::kKin : Verdict::kUnknown;
}

Kinship::Verdict Kinship::verdict_on(const ReplicaStatus& replica,
                                     const std::set<NodeId>& members) const {
  const std::vector<NodeId> voters = judges_of(replica, members);
  std::map<Likeness, std::size_t> counts;
  bool waits = false;
  for (const NodeId voter : voters) {
    const auto answer = answers_.find(voter);
    if (answer == answers_.end()) {
      waits = waits || members.contains(voter);
    } else if (const auto said = answer->second.find(replica.group); said != answer->second.end()) {
      ++counts[said->second];
    }
  }
  const std::size_t against = counts[Likeness::kContradictory];
  if (2 * against > voters.size()) return Verdict::kStranger;
  if (counts[Likeness::kAlike] > 0) return Verdict::kKin;
  if (counts[Likeness::kCompatible] > 0)
    return against > 0 && waits ? Verdict::kUnknown : Verdict::kKin;
  // What it takes for committed must be on most voters.
  if (against > 0 || 2 * counts[Likeness::kShorter] > voters.size()) return Verdict::kDisputed;
  return waits ? Verdict::kUnknown : Verdict::kKin;
}

}  // namespace tarn::server
