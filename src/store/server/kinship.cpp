#include "store/server/kinship.hpp"

#include <algorithm>

#include "store/replication/entries.hpp"
#include "store/storage/checksum.hpp"

namespace tarn::server {
namespace {

using replication::Entries;
using replication::Position;
using replication::ReplicaStatus;

constexpr std::size_t kCommandsInExcerpt = 32;
constexpr net::CallOptions kAskOptions{.timeout = std::chrono::seconds(3)};

std::optional<std::uint64_t> checksum_at(const Entries& entries, LogIndex index) {
  const auto* command = std::get_if<Buffer>(&entries.at(index).content);
  if (command == nullptr) return std::nullopt;
  return storage::checksum_of(command->bytes());
}

Excerpt excerpt_of(const replication::Host& host, const ReplicaStatus& replica) {
  const Entries& entries = *host.entries(replica.group);
  Excerpt excerpt{entries.position(replica.commit_index), entries.last()};
  for (LogIndex index = entries.last().index;
       index > entries.base().index && excerpt.checksums.size() < kCommandsInExcerpt; --index) {
    if (const auto checksum = checksum_at(entries, index))
      excerpt.checksums.emplace_back(entries.position(index), *checksum);
  }
  return excerpt;
}

// A leader of a later term than a committed entry's has that entry.
bool passes_over(Position later, Position commit) {
  return later.term > commit.term && later.index <= commit.index;
}

Likeness compare(const Entries& entries, const Excerpt& own, const Excerpt& theirs) {
  if (passes_over(own.last, theirs.commit) || passes_over(own.commit, theirs.commit) ||
      passes_over(theirs.last, own.commit) || passes_over(theirs.commit, own.commit))
    return Likeness::kContradictory;
  Likeness likeness =
      own.last.index < theirs.commit.index ? Likeness::kShorter : Likeness::kCompatible;
  const LogIndex committed = std::min(own.commit.index, theirs.commit.index);
  for (const auto& [position, checksum] : theirs.checksums) {
    if (position.index <= entries.base().index || position.index > own.last.index) continue;
    if (!entries.holds(position)) {
      if (position.index <= committed) return Likeness::kContradictory;
    } else if (checksum_at(entries, position.index) == checksum) {
      likeness = Likeness::kAlike;
    } else {
      return Likeness::kContradictory;
    }
  }
  return likeness;
}

}  // namespace

CompareLogs::Reply compare_logs(const replication::Host& host, bool has_identity,
                                const CompareLogs& request) {
  CompareLogs::Reply reply;
  for (const ReplicaStatus& replica : host.status()) {
    const auto theirs = request.logs.find(replica.group);
    if (theirs == request.logs.end() || !host.has_saved(replica.group)) continue;
    // After an accepted loss the logs may rightly differ, and the later epoch prevails.
    if (!has_identity && replication::epoch_of(replica.last_term) > 0) continue;
    Excerpt own = excerpt_of(host, replica);
    const Likeness likeness = has_identity
                                  ? Likeness::kContradictory
                                  : compare(*host.entries(replica.group), own, theirs->second);
    reply[replica.group] = {likeness, std::move(own)};
  }
  return reply;
}

void Kinship::ask(const Task& heard) {
  CompareLogs request;
  std::set<NodeId> voters;
  for (const ReplicaStatus& replica : host_.status()) {
    request.logs[replica.group] = excerpt_of(host_, replica);
    voters.insert(replica.members.voters.begin(), replica.members.voters.end());
  }
  for (const NodeId node : voters) {
    if (node == self_ || !asking_.insert(node).second) continue;
    net::call(transport_, {node}, request, kAskOptions,
              [=, this](const Result<CompareLogs::Reply>& reply) {
                asking_.erase(node);
                if (!reply.ok()) return;
                std::map<GroupId, Likeness>& answer = answers_[node] = {};
                for (const auto& [group, own] : request.logs) {
                  const auto theirs = reply->find(group);
                  if (theirs == reply->end() || host_.entries(group) == nullptr) continue;
                  const auto& [said, excerpt] = theirs->second;
                  const Likeness seen = compare(*host_.entries(group), own, excerpt);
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
  const std::vector<NodeId>& voters = replica.members.voters;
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
