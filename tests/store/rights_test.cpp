// What one user can do to another's arrays and calls, with the catalog's `open` left out.
#include "store/blobs/protocol.hpp"
#include "store/fixture.hpp"
#include "store/replication/messages.hpp"

namespace tarn::store {
namespace {

using catalog::ChangeUser;

constexpr GroupId kGuardedGroup{0};

class Rights : public StoreTest {
 protected:
  Rights() : admin(enrol()), ann(connect("ann")), bob(connect("bob")), array(create(ann, "a")) {
    EXPECT_THAT(fill(ann, array, kGuardedGroup, 7), IsOk());
  }

  Caller enrol() {
    found({0, 1, 2, 3});
    const Caller caller = connect("");
    for (const char* user : {"ann", "bob"}) {
      EXPECT_THAT(run(caller, &Client::change_user, ChangeUser{.user = user}), IsOk());
    }
    return caller;
  }

  void share(Right right) { ASSERT_THAT(run(ann, &Client::share, "a", "bob", right), IsOk()); }
  Scope scope() const { return {{array, {kGuardedGroup}}}; }

  // Cuts or mends the links between these nodes and the others.
  void set_apart(const std::set<NodeId>& nodes,
                 void (sim::Network::*change)(sim::Site, sim::Site)) {
    for (const NodeId apart : nodes) {
      for (const auto& [other, server] : servers) {
        if (nodes.contains(other)) continue;
        (world.network().*change)(sim::site_of(other), sim::site_of(apart));
        (world.network().*change)(sim::site_of(apart), sim::site_of(other));
      }
    }
  }

  template <class Message>
  Code send(const Caller& caller, const Message& message) {
    const auto start = [&](auto done) {
      net::call(caller.tap, {ann.client.leader_of(kGuardedGroup)}, message, {}, done);
    };
    return world.await<typename Message::Reply>(start).code();
  }

  Caller admin;
  Caller ann;
  Caller bob;
  ArrayId array;
};

TEST_F(Rights, GroupsRefuseAPrivateArray) {
  const auto anns = run(ann, &Client::snapshot, scope(), blocks::HandleLengths{}, std::nullopt);
  EXPECT_EQ(read_at(bob, *anns, array, kGuardedGroup).code(), Code::kDenied);
  EXPECT_EQ(get(bob, array, kGuardedGroup).code(), Code::kDenied);
  EXPECT_EQ(add(bob, array, kGuardedGroup, 1).code(), Code::kDenied);
  EXPECT_EQ(fill(bob, array, kGuardedGroup, 1).code, Code::kDenied);
  EXPECT_EQ(run(bob, &Client::snapshot, scope(), blocks::HandleLengths{}, std::nullopt).code(),
            Code::kDenied);
  EXPECT_EQ(run(bob, &Client::lock, scope()).code(), Code::kDenied);
  const Commit across =
      patching(bob.client.begin(kGuardedGroup), array, {kGuardedGroup, GroupId{4}}, 1);
  EXPECT_EQ(run(bob, &Client::commit, across).code(), Code::kDenied);
  EXPECT_THAT(get(admin, array, kGuardedGroup), Gives(7));
}

TEST_F(Rights, OfAWaitingRequestAreCheckedAtEachChange) {
  std::optional lock(run(ann, &Client::lock, scope()));
  share(Right::write);
  const auto write = op(blocks::ElementOp::Kind::kWrite, array, kGuardedGroup, 1);
  std::map<std::string, Code> ends;
  ann.client.element(kGuardedGroup, write, [&](const auto& end) { ends["ann"] = end.code(); });
  bob.client.element(kGuardedGroup, write, [&](const auto& end) { ends["write"] = end.code(); });
  bob.client.lock(scope(), [&](const auto& end) { ends["lock"] = end.code(); });
  for (int change = 0; change < 201; ++change) {
    world.run_for(2s);
    share(change % 2 == 0 ? Right::read : Right::none);
  }
  EXPECT_EQ(ends, (decltype(ends){{"write", Code::kDenied}, {"lock", Code::kDenied}}));
  lock.reset();
  world.run_for(5s);
  EXPECT_EQ(ends.at("ann"), Code::kOk);
}

TEST_F(Rights, AnArrayThatDoesNotExistYetCantBeWritten) {
  const ArrayId next{number(array) + 1};
  EXPECT_EQ(add(bob, next, kGuardedGroup, 1).code(), Code::kDenied);
  EXPECT_EQ(create(ann, "next"), next);
  EXPECT_THAT(get(ann, next, kGuardedGroup), Gives(0));
}

TEST_F(Rights, GivingAndTakingAwayActAtOnce) {
  EXPECT_EQ(get(bob, array, kGuardedGroup).code(), Code::kDenied);
  share(Right::read);
  EXPECT_THAT(get(bob, array, kGuardedGroup), Gives(7));
  EXPECT_EQ(add(bob, array, kGuardedGroup, 1).code(), Code::kDenied);
  share(Right::write);
  EXPECT_THAT(add(bob, array, kGuardedGroup, 1), Gives(7));
  EXPECT_EQ(run(bob, &Client::share, "a", kEverybody, Right::read).code(), Code::kDenied);
  share(Right::none);
  EXPECT_EQ(get(bob, array, kGuardedGroup).code(), Code::kDenied);
}

TEST_F(Rights, AReaderCanLockOnlyBriefly) {
  EXPECT_EQ(run(bob, &Client::lock_briefly, scope()).code(), Code::kDenied);
  share(Right::read);
  EXPECT_EQ(run(bob, &Client::lock, scope()).code(), Code::kDenied);
  const Result<Locks> brief = run(bob, &Client::lock_briefly, scope());
  ASSERT_THAT(brief, IsOk());
  const Duration locked = world.now();
  EXPECT_THAT(add(ann, array, kGuardedGroup, 1),
              Gives(7));  // Although Bob goes on renewing his lock.
  EXPECT_GT(world.now() - locked, std::chrono::seconds(4));
  EXPECT_LT(world.now() - locked, std::chrono::seconds(7));
}

// Each reader keeps its lock for as long as it is let.
class QueuedReaders : public Rights {
 protected:
  QueuedReaders() {
    share(Right::read);
    for (int reader = 0; reader < 10; ++reader) {
      bob.client.lock_briefly(scope(), [held = held](Result<Locks> locks) {
        if (locks.ok()) held->push_back(std::move(*locks));
      });
    }
    world.run_for(100ms);
    began = world.now();
  }
  ~QueuedReaders() override { held->clear(); }

  // Where the readers queue.
  GroupId gate() const { return static_cast<GroupId>(number(array) % first.groups.size()); }

  std::shared_ptr<std::vector<Locks>> held = std::make_shared<std::vector<Locks>>();
  Duration began{};
};

TEST_F(QueuedReaders, HoldUpAWriteForFiveSecondsInAll) {
  EXPECT_THAT(add(ann, array, gate(), 1), IsOk());
  EXPECT_LT(world.now() - began, 5s);
  world.run_for(50s);
  EXPECT_EQ(held->size(), 10);
}

TEST_F(QueuedReaders, HoldUpSeveralWritersLocksForFiveSecondsInAll) {
  const auto locked = std::make_shared<int>();
  for (int writer = 0; writer < 3; ++writer)
    ann.client.lock(scope(),
                    [locked](const Result<Locks>& locks) { *locked += locks.ok() ? 1 : 0; });
  world.run_for(5500ms);
  EXPECT_EQ(*locked, 3);
}

// Readers queue at each array, whose turns end a second before those of the array before it.
class ReadersOfSeveralArrays : public Rights {
 protected:
  ReadersOfSeveralArrays() {
    for (const char* name : {"b", "c", "d", "e"}) {
      all[create(ann, name)] = {kGuardedGroup};
      EXPECT_THAT(run(ann, &Client::share, name, "bob", Right::read), IsOk());
    }
    for (const Scope::value_type& one : std::vector(all.rbegin(), all.rend())) {
      for (int reader = 0; reader < 8; ++reader) {
        bob.client.lock_briefly({one}, [held = held](Result<Locks> locks) {
          if (locks.ok()) held->push_back(std::move(*locks));
        });
      }
      world.run_for(1s);
    }
  }
  ~ReadersOfSeveralArrays() override { held->clear(); }

  Scope all;
  std::shared_ptr<std::vector<Locks>> held = std::make_shared<std::vector<Locks>>();
};

TEST_F(ReadersOfSeveralArrays, HoldUpAWriterOfThemAllForFiveSecondsInAll) {
  const Duration began = world.now();
  EXPECT_THAT(run(ann, &Client::lock, all), IsOk());
  EXPECT_LT(world.now() - began, 5s);
  world.run_for(45s);
  EXPECT_EQ(held->size(), 32);
}

TEST_F(ReadersOfSeveralArrays, AreNotStoppedByAWriterThatWaitsForAnother) {
  const Result<Locks> rival = run(ann, &Client::lock, Scope{*all.begin()});
  ASSERT_THAT(rival, IsOk());
  ann.client.lock(all, [](const Result<Locks>&) {});
  world.run_for(40s);
  EXPECT_GE(held->size(), 24);
}

// The reader is stopped at its second array until the writer is waiting for its first.
TEST_F(Rights, AReaderOfTwoArraysPassesTheWriterThatWaitsForIt) {
  const ArrayId second = create(ann, "b");
  const Scope both{{array, {kGuardedGroup}}, {second, {kGuardedGroup}}};
  std::optional<Result<Locks>> other =
      run(ann, &Client::lock_briefly, Scope{{second, {kGuardedGroup}}});
  const auto locked = std::make_shared<int>();
  const auto count = [locked](const Result<Locks>& locks) { *locked += locks.ok() ? 1 : 0; };
  ann.client.lock_briefly(both, count);
  world.run_for(100ms);
  ann.client.lock(both, count);
  world.run_for(1s);
  other.reset();
  world.run_for(1s);
  EXPECT_EQ(*locked, 2);
}

// The lock's holder may have spent the 5 s on the readers of its other arrays.
TEST_F(Rights, AWriteThatWaitedForAWritersLockGoesBeforeAReader) {
  share(Right::read);
  const auto gate = static_cast<GroupId>(number(array) % first.groups.size());
  std::optional<Result<Locks>> step = run(ann, &Client::lock, scope());
  const auto held = std::make_shared<std::optional<Result<Locks>>>();
  bob.client.lock_briefly(scope(), [held](Result<Locks> locks) { *held = std::move(locks); });
  world.run_for(100ms);
  const auto added = std::make_shared<bool>();
  ann.client.element(gate, op(blocks::ElementOp::Kind::kFetchAdd, array, gate, 1),
                     [added](const Result<blocks::Bits>& result) { *added = result.ok(); });
  world.run_for(3s);
  EXPECT_FALSE(*added);
  step.reset();
  world.run_for(1s);
  EXPECT_TRUE(*added);
  EXPECT_TRUE(held->has_value() && (*held)->ok());
  held->reset();
}

TEST_F(QueuedReaders, GainNoTimeFromANewLeader) {
  const auto added = std::make_shared<bool>();
  ann.client.element(gate(), op(blocks::ElementOp::Kind::kFetchAdd, array, gate(), 1),
                     [added](const Result<blocks::Bits>& result) { *added = result.ok(); });
  world.run_for(3s);
  crash(ann.client.leader_of(gate()));
  world.run_for(2500ms);
  EXPECT_TRUE(*added);
}

TEST_F(Rights, AUserCantSpeakForAnothersCall) {
  const Commit commit = patching(ann.client.begin(kGuardedGroup), array, {kGuardedGroup}, 8);
  const CallId call = commit.transaction.id;
  const blobs::Blob blob = blobs::Blob::of(Buffer::adopt(std::string("forged")));
  EXPECT_EQ(send(bob, blocks::Resolve{kGuardedGroup, call}), Code::kDenied);
  EXPECT_EQ(send(bob, blobs::Upload{{kGuardedGroup, {call, 0}}, blob}), Code::kDenied);
  EXPECT_EQ(run(bob, &Client::settle, text_of(call)).code(), Code::kDenied);

  // Under his own number the session is another, so acknowledging its calls expires none of hers.
  CallId own = bob.client.begin(kGuardedGroup).id;
  own.session = call.session;
  const auto write = op(blocks::ElementOp::Kind::kWrite, create(bob, "b"), kGuardedGroup);
  EXPECT_EQ(send(bob, blocks::Element{kGuardedGroup, own, own.sequence, write}), Code::kOk);
  EXPECT_THAT(run(ann, &Client::commit, commit), IsOk());
  EXPECT_THAT(get(ann, array, kGuardedGroup), Gives(8));
}

TEST_F(Rights, NoBlockIsStoredOutsideItsArray) {
  blocks::ElementOp beyond = op(blocks::ElementOp::Kind::kWrite, array, kGuardedGroup, 1);
  beyond.block = 1'000'000;
  EXPECT_EQ(run(ann, &Client::element, kGuardedGroup, beyond).code(), Code::kInvalid);
  const std::vector<blocks::ArrayWrites> writes{{array, kShape, {}, {{beyond.block, {{0}, {1}}}}}};
  for (const bool is_staged : {false, true}) {
    for (const auto& others : {std::vector<GroupId>{}, {GroupId{4}}}) {
      Commit commit = patching(ann.client.begin(kGuardedGroup), array, others, 1);
      commit.staged[kGuardedGroup] = is_staged ? Staged{.logged_batches = 1} : Staged{writes};
      if (is_staged) {
        ASSERT_EQ(send(ann, blocks::Stage{kGuardedGroup, commit.transaction.id, 0, writes}),
                  Code::kOk);
      }
      EXPECT_EQ(run(ann, &Client::commit, commit).code(), Code::kInvalid);
    }
  }
  beyond.kind = blocks::ElementOp::Kind::kRead;
  EXPECT_THAT(run(admin, &Client::element, kGuardedGroup, beyond), Gives(0));
  EXPECT_THAT(get(admin, array, GroupId{4}), Gives(0));
}

TEST_F(Rights, AUserWithAQuotaStoresNoBlockThatIsTooLargeOrInAnotherGroup) {
  const ChangeUser quota{ChangeUser::Kind::kSetQuota, "ann", 1 << 20};
  ASSERT_THAT(run(admin, &Client::change_user, quota), IsOk());
  const Point<kMaxRank> block{1, 1, 1, kShape.extents.back()};
  const catalog::ArrayInfo wanted{
      .name = "b", .type = kShape.type, .layout = {.extents = block, .block = block}};
  const ArrayId own = run(ann, &Client::create, wanted)->id;
  world.run_for(10s);  // Every node hears of the quota.
  const auto save = [&](GroupId group, std::size_t bytes, const codec::BlockShape& shape) {
    const Transaction call = ann.client.begin(group);
    const auto blob = storage::Blob::of(Buffer::adopt(std::string(bytes, 'x')));
    EXPECT_THAT(run(ann, &Client::upload, group, BlobId{call.id, 0}, blob, storage::Sequel::kNone),
                IsOk());
    world.run_for(1s);
    const blocks::ArrayWrites writes{own, shape, {{0, {call.id, 0}}}};
    return run(ann, &Client::commit, Commit{call, {{group, {{writes}}}}}).code();
  };
  EXPECT_EQ(save(kGuardedGroup, kShape.bytes() + 27, kShape), Code::kOk);
  EXPECT_EQ(save(kGuardedGroup, 2 * kShape.bytes(), kShape), Code::kInvalid);
  EXPECT_EQ(save(kGuardedGroup, 1, {kShape.type, {1, 1, 2, 4096}}), Code::kInvalid);
  EXPECT_EQ(save(GroupId{1}, 1, kShape), Code::kInvalid);
}

TEST_F(Rights, AUserCantEndAnothersSnapshot) {
  const auto anns = run(ann, &Client::snapshot, scope(), blocks::HandleLengths{}, std::nullopt);
  ASSERT_THAT(fill(ann, array, kGuardedGroup, 8), IsOk());
  world.run_for(2s);
  // Any user may ask for a node's status.
  const auto readers = servers.at(ann.client.leader_of(kGuardedGroup))->status().readers;
  ASSERT_EQ(readers.size(), 1);
  for (const auto& [node, server] : servers)
    bob.tap.send(
        net::request({node}, blocks::Renew{.holder = readers[0].holder, .sequence = UINT64_MAX}));
  world.run_for(20s);
  EXPECT_THAT(read_at(ann, *anns, array, kGuardedGroup), Gives(7));
}

TEST_F(Rights, AnUploadIsGivenBackOnlyToWhoeverMadeIt) {
  const Transaction transaction = ann.client.begin(kGuardedGroup);
  const blobs::BlobKey key{kGuardedGroup, {transaction.id, 0}};
  const blobs::Blob blob = blobs::Blob::of(Buffer::adopt(std::string("unsaved")));
  ASSERT_EQ(send(ann, blobs::Upload{key, blob}), Code::kOk);
  EXPECT_EQ(send(ann, blobs::ReadBack{key, blob.checksum}), Code::kOk);
  EXPECT_EQ(send(ann, blobs::ReadBack{key, blob.checksum + 1}), Code::kNotFound);
  EXPECT_EQ(send(bob, blobs::ReadBack{key, blob.checksum}), Code::kDenied);
}

TEST_F(Rights, AUserCantSendWhatIsForNodes) {
  EXPECT_EQ(send(ann, blobs::Fetch{}), Code::kDenied);
  EXPECT_EQ(send(ann, blobs::Copy{}), Code::kDenied);
  EXPECT_EQ(send(ann, blobs::ListUnreferenced{}), Code::kDenied);
  EXPECT_EQ(send(ann, blocks::DropArray{kGuardedGroup, array}), Code::kDenied);
  EXPECT_EQ(send(ann, catalog::Probe{}), Code::kDenied);
  EXPECT_EQ(send(ann, catalog::ReadGrants{}), Code::kDenied);
  const auto raft = [&](auto done) { ann.tap.call({{}, replication::Bundle::kMethod}, {}, done); };
  EXPECT_EQ(world.await<Buffer>(raft).code(), Code::kDenied);
}

TEST_F(Rights, ARestartedNodeTakesNoKeyUntilItHasHeardFromTheCatalog) {
  const auto outside = std::ranges::find_if(first.members, [&](const catalog::Member& member) {
    return std::ranges::count(first.catalog, member.id) == 0;
  });
  const auto users = servers.at(outside->id)->map().users;
  crash(outside->id);
  const ChangeUser revocation{ChangeUser::Kind::kRevokeKey, "bob"};
  ASSERT_THAT(run(admin, &Client::change_user, revocation), IsOk());
  for (const auto& [id, server] : servers)
    EXPECT_FALSE(server->check_key("bob", users.at("bob").generation).ok());
  start_node(outside->id);
  EXPECT_FALSE(servers.at(outside->id)->check_key("bob", users.at("bob").generation).ok());
  world.run_for(1s);
  EXPECT_EQ(servers.at(outside->id)->check_key("bob", users.at("bob").generation).code,
            Code::kDenied);
  EXPECT_THAT(servers.at(outside->id)->check_key("ann", users.at("ann").generation), IsOk());
}

TEST_F(Rights, NorDoesItGoByTheMapOnItsOwnDisk) {
  world.run_for(2s);
  const NodeId away = first.catalog.back();
  crash(away);
  world.run_for(2s);
  const ChangeUser revocation{ChangeUser::Kind::kRevokeKey, "bob"};
  ASSERT_THAT(run(admin, &Client::change_user, revocation), IsOk());
  for (const NodeId node : first.catalog)
    if (node != away) crash(node);
  start_node(away);
  world.run_for(3s);
  EXPECT_FALSE(servers.at(away)->check_key("bob", 0).ok());
}

class LoweredRights : public Rights,
                      public testing::WithParamInterface<std::tuple<std::string, Right>> {};

TEST_P(LoweredRights, EndTheirLocks) {
  const auto [user, lowered] = GetParam();
  ASSERT_THAT(run(ann, &Client::share, "a", user, Right::write), IsOk());
  const Result<Locks> locks = run(bob, &Client::lock, scope());
  ASSERT_THAT(locks, IsOk());
  world.run_for(10s);
  std::optional<Result<blocks::Bits>> added;
  ann.client.element(kGuardedGroup, op(blocks::ElementOp::Kind::kFetchAdd, array, kGuardedGroup, 1),
                     [&](Result<blocks::Bits> result) { added.emplace(std::move(result)); });
  world.run_for(10s);
  ASSERT_FALSE(added.has_value());
  ASSERT_THAT(run(ann, &Client::share, "a", user, lowered), IsOk());
  world.run_for(6s);
  EXPECT_TRUE(added.has_value() && added->ok());
}

TEST_P(LoweredRights, HoldOnANodeThatWasCutOffAndLeadsAgain) {
  const auto [user, lowered] = GetParam();
  // It has no replica of the catalog, and so hears of a new map only at the next probe.
  constexpr NodeId kApart{3};
  const auto led = static_cast<GroupId>(
      std::ranges::find(first.groups, kApart, [](const auto& nodes) { return nodes[0]; }) -
      first.groups.begin());
  ASSERT_THAT(run(ann, &Client::share, "a", user, Right::write), IsOk());
  ASSERT_THAT(add(bob, array, led, 1), IsOk());
  set_apart({kApart}, &sim::Network::cut);
  world.run_for(5s);
  ASSERT_THAT(run(ann, &Client::share, "a", user, lowered), IsOk());
  EXPECT_EQ(add(bob, array, led, 1).code(), Code::kDenied);
  // One peer is left to elect it, and no catalog to tell it.
  std::vector<NodeId> stopped = first.catalog;
  std::erase(stopped, first.groups[number(led)][1]);
  for (const NodeId node : stopped) crash(node);
  set_apart({kApart}, &sim::Network::mend);
  const auto leads = [&] { return servers.at(kApart)->host().leader_of(led) == kApart; };
  ASSERT_TRUE(world.run_until(leads, 20s));
  ASSERT_LT(servers.at(kApart)->map().version, ann.client.map().unshared_at);
  EXPECT_THAT(add(bob, array, led, 1), testing::Not(IsOk()));
  for (const NodeId node : stopped) start_node(node);
  set_apart({kApart}, &sim::Network::mend);
  EXPECT_THAT(get(ann, array, led), Gives(1));
}

TEST_P(LoweredRights, FailUntilMostOfEveryGroupHasHeard) {
  const auto [user, lowered] = GetParam();
  const catalog::Member added = start_new_node(4);
  ASSERT_THAT(run(admin, &Client::change_members, added, std::nullopt), IsOk());
  world.run_for(30s);
  ASSERT_THAT(run(ann, &Client::share, "a", user, Right::write), IsOk());
  set_apart({NodeId{3}, added.id}, &sim::Network::cut);
  for (int time = 0; time < 2; ++time) {
    EXPECT_THAT(run(ann, &Client::share, "a", user, lowered).status().message,
                testing::HasSubstr("not confirmed by nodes 3, 4."));
  }
  create(ann, "b");
  EXPECT_THAT(run(ann, &Client::share, "b", user, Right::read), IsOk());
  set_apart({NodeId{3}, added.id}, &sim::Network::mend);
  EXPECT_THAT(run(ann, &Client::share, "a", user, lowered), IsOk());
  for (std::uint32_t group = 0; group < first.groups.size(); ++group)
    EXPECT_EQ(add(bob, array, GroupId{group}, 1).code(), Code::kDenied);
}

INSTANTIATE_TEST_SUITE_P(All, LoweredRights,
                         testing::Combine(testing::Values("bob", kEverybody),
                                          testing::Values(Right::read, Right::none)));

TEST_F(Rights, OnlyAReaderCanKeepOldVersions) {
  const auto is_kept_by_bob = [&](std::uint64_t holder) {
    const Snapshot old{
        run(ann, &Client::snapshot, scope(), blocks::HandleLengths{}, std::nullopt)->index};
    blocks::SnapshotLease lease{.index = old.index};
    lease.arrays.add(number(array));
    for (const auto& [node, server] : servers)
      bob.tap.send(net::request({node}, blocks::Renew{{lease}, {}, holder, 1}));
    EXPECT_THAT(fill(ann, array, kGuardedGroup, holder), IsOk());
    world.run_for(20s);
    return read_at(ann, old, array, kGuardedGroup).ok();
  };
  EXPECT_FALSE(is_kept_by_bob(1));
  share(Right::read);
  EXPECT_TRUE(is_kept_by_bob(2));
}

TEST_F(Rights, SnapshotsOfTooManyArraysAreRefusedAndTheOthersKept) {
  const Snapshot old{
      run(ann, &Client::snapshot, scope(), blocks::HandleLengths{}, std::nullopt)->index};
  blocks::Renew renew{
      {{.index = old.index, .number = 1}, {.index = old.index, .number = 2}}, {}, 1, 1};
  renew.snapshots[0].arrays.add(number(array));
  renew.snapshots[1].arrays.add(0, UINT64_MAX);
  EXPECT_EQ(send(ann, renew), Code::kSnapshotLost);
  EXPECT_THAT(fill(ann, array, kGuardedGroup, 8), IsOk());
  world.run_for(20s);
  EXPECT_THAT(read_at(ann, old, array, kGuardedGroup), Gives(7));
}

}  // namespace
}  // namespace tarn::store
