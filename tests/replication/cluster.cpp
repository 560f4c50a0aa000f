#include "replication/cluster.hpp"

#include <gtest/gtest.h>

#include "store/storage/checksum.hpp"

namespace tarn::replication {
namespace {

using std::chrono::milliseconds;

class CheckedMachine final : public StateMachine {
 public:
  explicit CheckedMachine(Ledger& ledger) : ledger_(ledger) {}

  Buffer apply(LogIndex index, const Buffer& entry) override {
    EXPECT_GT(index, last_);
    last_ = index;
    digest_ = digest_ * 31 + storage::checksum_of(entry.bytes());
    const auto [known, added] =
        ledger_.applied.try_emplace(index, Ledger::Applied{std::string(entry.text()), digest_});
    EXPECT_EQ(known->second.digest, digest_) << "replicas differ at index " << index;
    if (added) {
      EXPECT_EQ(ledger_.applied.rbegin()->first, index) << "another replica skipped this entry";
    }
    return wire::encode_flat(index);
  }

  Payload save() const override {
    return wire::encode(State{last_, digest_, std::string(digest_ % 1000, 'p')});
  }

  Status restore(LogIndex index, Buffer snapshot) override {
    const auto state = wire::decode<State>(std::move(snapshot));
    if (!state) {
      ADD_FAILURE() << "a snapshot was garbled";
      return fault(Code::kCorrupt, "garbled");
    }
    EXPECT_GE(index, last_);
    std::tie(last_, digest_, std::ignore) = *state;
    const auto after = ledger_.applied.upper_bound(index);
    EXPECT_EQ(digest_, after == ledger_.applied.begin() ? 0 : std::prev(after)->second.digest);
    ++ledger_.restores;
    return {};
  }

  void on_leadership(bool leading) override {
    EXPECT_NE(std::exchange(leading_, leading), leading);
  }

 private:
  using State = std::tuple<LogIndex, std::uint64_t, std::string>;

  Ledger& ledger_;
  LogIndex last_ = 0;
  std::uint64_t digest_ = 0;
  bool leading_ = false;
};

}  // namespace

HostOptions tiny_options() {
  return {.snapshot_after_bytes = 1024,
          .snapshot_chunk_bytes = 400,
          .append_bytes = 600,
          .window_bytes = 2048,
          .backlog_bytes = 16 << 10,
          .segment_bytes = 32 << 10};
}

Cluster::Cluster(const ClusterPlan& plan) : plan_(plan), world_(plan.seed), hosts_(plan.nodes) {
  for (std::uint32_t node = 0; node < plan.nodes; ++node) {
    disks_.push_back(&world_.add_disk());
    start(node);
  }
}

void Cluster::start(std::uint32_t node) {
  sim::Process& process = world_.start_node(NodeId{node});
  const auto factory = [this](GroupId group) {
    return std::make_unique<CheckedMachine>(ledgers_[group]);
  };
  Host& host = *process.make<std::unique_ptr<Host>>(
      make_host(NodeId{node}, process, disk(node), factory, plan_.options));
  hosts_[node] = &host;
  for (std::uint32_t group = 0; group < plan_.groups; ++group) {
    if (founded_.contains({node, GroupId{group}})) continue;
    std::vector<NodeId> voters;
    voters.reserve(plan_.voters);
    for (std::uint32_t i = 0; i < plan_.voters; ++i) {
      voters.push_back(NodeId{(group + i) % plan_.nodes});
    }
    if (std::ranges::count(voters, NodeId{node}) > 0) host.bootstrap(GroupId{group}, voters);
  }
  host.start([this, node](const Result<Nothing>& started) {
    EXPECT_TRUE(started.ok() || disk(node).failed()) << started.status().message;
  });
}

void Cluster::kill(std::uint32_t node) {
  for (std::uint32_t group = 0; group < plan_.groups; ++group) {
    if (host(node).has_saved(GroupId{group})) founded_.emplace(node, GroupId{group});
  }
  process(node).crash();
  hosts_[node] = nullptr;
  disk(node).restart();
}

void Cluster::cut_power(std::uint32_t node) {
  kill(node);
  disk(node).lose_power();
}

void Cluster::cut(std::uint32_t from, std::uint32_t to) {
  network().cut(sim::site_of(NodeId{from}), sim::site_of(NodeId{to}));
}

void Cluster::mend(std::uint32_t from, std::uint32_t to) {
  network().mend(sim::site_of(NodeId{from}), sim::site_of(NodeId{to}));
}

std::optional<ReplicaStatus> Cluster::status(std::uint32_t node, GroupId group) {
  if (!up(node)) return std::nullopt;
  for (ReplicaStatus& replica : host(node).status()) {
    if (replica.group == group) return std::move(replica);
  }
  return std::nullopt;
}

std::optional<std::uint32_t> Cluster::leader(GroupId group) {
  std::map<std::uint64_t, std::uint32_t> leaders;
  for (std::uint32_t node = 0; node < plan_.nodes; ++node) {
    const auto replica = status(node, group);
    if (!replica || replica->role != Role::kLeader) continue;
    EXPECT_TRUE(leaders.emplace(replica->term, node).second) << "two leaders in one term";
  }
  if (leaders.empty()) return std::nullopt;
  return leaders.rbegin()->second;
}

bool Cluster::settled(GroupId group) {
  const auto node = leader(group);
  const auto leading = node ? status(*node, group) : std::nullopt;
  if (!leading || !leading->waiting_for.empty()) return false;
  std::vector<NodeId> members = leading->members.voters;
  if (leading->leader != members.front()) return false;
  std::ranges::copy(leading->members.learners, std::back_inserter(members));
  return node == number(members.front()) && std::ranges::all_of(members, [&](NodeId member) {
           const auto replica = status(number(member), group);
           return replica && replica->role != Role::kRecovering && replica->term == leading->term &&
                  replica->applied_index == leading->last_index;
         });
}

bool Cluster::settle(Duration limit) {
  for (const Duration end = world_.now() + limit; world_.now() < end;) {
    world_.run_for(milliseconds(5));
    std::uint32_t group = 0;
    while (group < plan_.groups && settled(GroupId{group})) ++group;
    if (group == plan_.groups) return true;
  }
  return false;
}

void Cluster::propose(std::uint32_t node, GroupId group, std::size_t size, Done<> done) {
  const std::string entry = std::to_string(++proposals_) + std::string(size, '.');
  const LogIndex before = ledger(group).acknowledged;
  host(node).propose(group, Buffer::copy_of(entry), [=, this](const Result<Buffer>& result) {
    if (!result.ok()) return done(result.status());
    const LogIndex index = wire::decode<LogIndex>(*result).value_or(0);
    EXPECT_GT(index, before);
    EXPECT_EQ(ledger(group).applied[index].entry, entry);
    ledger(group).acknowledged = std::max(ledger(group).acknowledged, index);
    done(Nothing{});
  });
}

void Cluster::read(std::uint32_t node, GroupId group, Done<> done) {
  const auto& applied = ledger(group).applied;
  const LogIndex before = applied.empty() ? 0 : applied.rbegin()->first;
  host(node).read_index(group, [before, done = std::move(done)](const Result<LogIndex>& index) {
    if (!index.ok()) return done(index.status());
    EXPECT_GE(*index, before) << "a stale read";
    done(Nothing{});
  });
}

Code Cluster::write_at(std::uint32_t node, std::size_t size) {
  return world_.await([&](Done<> done) { propose(node, kGroup, size, std::move(done)); }).code();
}

Code Cluster::read_at(std::uint32_t node) {
  return world_.await([&](Done<> done) { read(node, kGroup, std::move(done)); }).code();
}

Code Cluster::change_at(std::uint32_t node, MembershipChange::Kind kind, std::uint32_t subject) {
  const auto begin = [&](Done<> done) {
    host(node).change_membership(kGroup, {kind, NodeId{subject}}, std::move(done));
  };
  return world_.await(begin).code();
}

bool Cluster::write_within(Duration limit, GroupId group) {
  const auto written = std::make_shared<bool>(false);
  for (const Duration end = world_.now() + limit; !*written && world_.now() < end;) {
    for (std::uint32_t node = 0; node < plan_.nodes; ++node) {
      if (!up(node)) continue;
      propose(node, group, 0, [written](const Result<Nothing>& done) { *written |= done.ok(); });
    }
    world_.run_until([&] { return *written; }, milliseconds(10));
  }
  return *written;
}

}  // namespace tarn::replication
