#include "store/fixture.hpp"

#include "store/catalog/placement.hpp"
#include "store/server/mark.hpp"
#include "store/server/origin.hpp"

namespace tarn::store {
namespace {

using Kind = blocks::ElementOp::Kind;

catalog::Member member_on(std::size_t node, int machine) {
  return {.id = static_cast<NodeId>(node),
          .machine = std::to_string(machine),
          .rack = std::string(machine / 100, 'r')};
}

}  // namespace

void Tap::call(net::Request request, net::CallOptions options, Done<Buffer> done) {
  ++sent[request.method];
  if (!known.contains(request.to.node)) {
    return process_.post([done] { done(fault(Code::kUnreachable, "no such node")); });
  }
  const auto silence = [this, options, done](const Result<Buffer>&) {
    process_.after(options.patience, [done] { done(fault(Code::kUnreachable, "lost")); });
  };
  if (lose_requests.contains(request.method) || (loses && loses(request))) return silence(Buffer{});
  const bool loses_reply = lose_replies.contains(request.method);
  process_.call(std::move(request), options, loses_reply ? silence : done);
}

void Tap::call_each(std::vector<net::Request> requests, net::CallOptions options,
                    std::function<void(std::size_t, Result<Buffer>)> done) {
  for (std::size_t position = 0; position < requests.size(); ++position) {
    call(requests[position], options,
         [done, position](Result<Buffer> reply) { done(position, std::move(reply)); });
  }
}

void StoreTest::found(const std::vector<int>& machines,
                      const std::function<void(NodeId, sim::Disk&)>& load) {
  std::vector<catalog::Member> members;
  for (const int machine : machines) {
    members.push_back(member_on(members.size(), machine));
    disks_.push_back(&world.add_disk());
    if (load) load(members.back().id, *disks_.back());
  }
  first = *catalog::first_map(members);
  for (const catalog::Member& member : members) start_node(member.id);
  world.run_for(2s);
}

catalog::Member StoreTest::start_new_node(int machine,
                                          const std::function<void(NodeId, sim::Disk&)>& load) {
  catalog::Member member = member_on(disks_.size(), machine);
  disks_.push_back(&world.add_disk());
  if (load) load(member.id, *disks_.back());
  start_node(member.id);
  return member;
}

void StoreTest::start_node(NodeId node) { ASSERT_THAT(try_to_start(node), IsOk()); }

Status StoreTest::try_to_start(NodeId node) {
  sim::Process& process = world.start_node(node);
  process.jump_wall_clock(wall_clock_error);
  const auto use_order = [this](replication::FoundingId founding) {
    if (!ordered) ordered = founding;
    return ordered == founding;
  };
  const server::ServerOptions options{.replication = log_options,
                                      .catalog = {.repair_after = kRepairAfter,
                                                  .keep_deleted = keep_deleted,
                                                  .split_after = split_after,
                                                  .adoption_ends_shares = adoption_ends_shares},
                                      .cluster = cluster_id,
                                      .nodes = listed,
                                      .adopted = adopted,
                                      .use_order = use_order};
  auto& server = process.make<server::Server>(node, process, *disks_[number(node)], first, options);
  Status status = world.await([&](Done<> done) { server.start(std::move(done)); }).status();
  servers[node] = &server;
  if (!status.ok()) crash(node);
  return status;
}

void StoreTest::adopt(const std::vector<NodeId>& nodes) {
  const replication::FoundingId founding{world.random().between(2, UINT32_MAX)};
  adopted = founding;
  for (const NodeId node : nodes) {
    const server::Mark mark(disk(node), cluster_id, node);
    ASSERT_THAT(mark.write({server::Allegiance::Stage::kMember, founding}), IsOk());
    ASSERT_THAT(server::make_original(disk(node)), IsOk());
  }
}

void StoreTest::crash(NodeId node) {
  servers.erase(node);
  world.node(node)->crash();
  disks_[number(node)]->lose_power();
}

Caller StoreTest::start_caller(const std::string& user, std::optional<NodeId> near) {
  sim::Process& process = world.start_client(user);
  Tap& tap = process.make<Tap>(process);
  std::vector<NodeId> seeds(disks_.size());
  for (std::size_t node = 0; node < seeds.size(); ++node) seeds[node] = static_cast<NodeId>(node);
  tap.known.insert(seeds.begin(), seeds.end());
  const auto learn = [&tap](const catalog::ClusterMap& map) {
    for (const catalog::Member& member : map.members) tap.known.insert(member.id);
  };
  const ClientOptions options{.deadline = kDeadline, .near = near, .on_map = learn, .user = user};
  return {process, tap, process.make<Client>(tap, seeds, options)};
}

Caller StoreTest::connect(const std::string& user, std::optional<NodeId> near) {
  const Caller caller = start_caller(user, near);
  EXPECT_THAT(run(caller, &Client::connect), IsOk());
  return caller;
}

ArrayId StoreTest::create(const Caller& caller, const std::string& name) {
  const auto array = run(caller, &Client::create,
                         catalog::ArrayInfo{.name = name, .layout = {.extents = {1, 1, 1, 64}}});
  EXPECT_THAT(array, IsOk());
  return array.ok() ? array->id : ArrayId{};
}

blocks::ElementOp StoreTest::op(Kind kind, ArrayId array, GroupId group, blocks::Bits operand) {
  return {
      .kind = kind, .array = array, .shape = kShape, .block = number(group), .operand = operand};
}

Result<blocks::Bits> StoreTest::get(const Caller& caller, ArrayId array, GroupId group) {
  return run(caller, &Client::element, group, op(Kind::kRead, array, group));
}

Result<blocks::Bits> StoreTest::add(const Caller& caller, ArrayId array, GroupId group,
                                    blocks::Bits amount) {
  return run(caller, &Client::element, group, op(Kind::kFetchAdd, array, group, amount));
}

void StoreTest::vouch(Duration patience) {
  const auto is_awaited = [this] {
    bool is_asked = false;
    for (const auto& [node, server] : servers) {
      for (const replication::ReplicaStatus& replica : server->host().status()) {
        if (!replica.is_whole || replica.role != replication::Role::kRecovering) continue;
        if (!replica.awaits_operator) return false;
        is_asked = true;
      }
    }
    return is_asked;
  };
  ASSERT_TRUE(world.run_until(is_awaited, patience));
  world.run_for(kRepairAfter / 2);
  ASSERT_TRUE(is_awaited()) << "no operator was needed";
  for (const auto& [node, server] : servers) {
    if (std::ranges::any_of(server->host().status(), &replication::ReplicaStatus::awaits_operator))
      net::call(world.start_client(""), {node}, server::ForceRecovery{}, {}, [](const auto&) {});
  }
}

void StoreTest::accept_arrays() {
  const Caller admin = connect("");
  ASSERT_THAT(run(admin, &Client::spread_doubts), IsOk());
  const auto doubted = run(admin, &Client::list_doubted);
  for (const auto& [name, owner] : *doubted)
    EXPECT_THAT(run(admin, &Client::accept, *run(admin, &Client::open, name)), Gives(true));
  ASSERT_THAT(run(admin, &Client::spread_doubts), IsOk());
}

Commit StoreTest::patching(Transaction transaction, ArrayId array,
                           const std::vector<GroupId>& groups, blocks::Bits value) {
  Commit commit{std::move(transaction)};
  for (const GroupId group : groups) {
    const blocks::Patch patch{{0}, {value}};
    commit.staged[group].writes.push_back({array, kShape, {}, {{number(group), patch}}});
  }
  return commit;
}

Status StoreTest::fill(const Caller& caller, ArrayId array, GroupId group, blocks::Bits value) {
  Commit commit{caller.client.begin(group)};
  const BlobId blob{commit.transaction.id, 0};
  const std::vector<blocks::Bits> values(kShape.elements(), value);
  const Buffer encoded = codec::encode(kShape, std::as_bytes(std::span(values)));
  const Result<Nothing> uploaded =
      run(caller, &Client::upload, group, blob, storage::Blob::of(encoded), storage::Sequel::kNone);
  if (!uploaded.ok()) return uploaded.status();
  commit.staged[group].writes.push_back({array, kShape, {{number(group), blob}}});
  return run(caller, &Client::commit, std::move(commit)).status();
}

Result<blocks::Bits> StoreTest::read_at(const Caller& caller, const Snapshot& snapshot,
                                        ArrayId array, GroupId group) {
  const auto blocks = run(caller, &Client::read, group, snapshot.index.at(group), array,
                          std::vector<blocks::BlockWanted>{{number(group)}});
  if (!blocks.ok()) return blocks.status();
  const blocks::BlockContents& block = blocks->front();
  std::vector<blocks::Bits> values(kShape.elements());
  if (!block.encoded.empty()) {
    EXPECT_THAT(
        codec::decode(kShape, block.encoded.bytes(), std::as_writable_bytes(std::span(values))),
        IsOk());
  }
  for (std::size_t item = 0; item < block.patch.offsets.size(); ++item) {
    values.at(block.patch.offsets[item]) = block.patch.values[item];
  }
  return values.front();
}

}  // namespace tarn::store
