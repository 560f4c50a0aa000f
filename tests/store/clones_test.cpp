// Copies, tags and deleted arrays: rights, quotas, room, and callers that die.
#include "store/blocks/backups.hpp"
#include "store/fixture.hpp"

namespace tarn::store {
namespace {

class Clones : public StoreTest {
 protected:
  static constexpr GroupId kOne{0};
  static constexpr GroupId kOther{1};
  static constexpr std::uint64_t kArrayBytes = std::uint64_t{6} * 4096 * 8;

  Clones() : admin(enrol()), ann(connect("ann")), bob(connect("bob")), array(make(ann, "a")->id) {
    EXPECT_THAT(fill(ann, array, kOne, 7), IsOk());
  }

  Caller enrol() {
    found({0, 1, 2});
    const Caller caller = connect("");
    for (const char* user : {"ann", "bob"})
      EXPECT_THAT(run(caller, &Client::change_user, catalog::ChangeUser{.user = user}), IsOk());
    return caller;
  }
  Result<catalog::ArrayInfo> make(const Caller& caller, const std::string& name) {
    const catalog::LayoutSpec line{.extents = {1, 1, 1, Index{6} * 4096},
                                   .block = {1, 1, 1, 4096},
                                   .grid = {1, 1, 1, 3},
                                   .shares = 3,
                                   .groups_per_share = 2};
    return run(caller, &Client::create,
               catalog::ArrayInfo{.name = name, .type = kShape.type, .layout = line});
  }
  void allow_arrays(std::uint64_t count) {
    const catalog::ChangeUser quota{catalog::ChangeUser::Kind::kSetQuota, "ann",
                                    count * kArrayBytes};
    ASSERT_THAT(run(admin, &Client::change_user, quota), IsOk());
  }
  Code copy(const Caller& caller, const std::string& from, const std::string& to) {
    return run(caller, &Client::copy, catalog::StartCopy{from, to}).code();
  }
  Code undelete(const Caller& caller, const std::string& name) {
    return run(caller, &Client::undelete, catalog::Undelete{name}).code();
  }
  void remove(const std::string& name) {
    ASSERT_THAT(run(ann, &Client::remove, name), Gives(true));
  }
  ArrayId id_of(const std::string& name) { return run(admin, &Client::open, name)->id; }
  std::size_t kept_for(const Caller& caller) {
    return run(caller, &Client::list_deleted, "")->size();
  }
  std::uint64_t blobs() {
    world.run_for(10s);
    return servers.begin()->second->status().blobs.blobs_held;
  }
  // As a spill does, whose file may have gone by the time that room is asked for.
  void crowd_a_disk_briefly() {
    disk(NodeId{2}).set_capacity(std::uint64_t{1} << 30);
    world.run_for(1s);
    disk(NodeId{2}).unlimit_capacity();
    world.run_for(2s);
  }
  void die_while_copying() {
    const Caller dying = connect("ann");
    dying.tap.lose_requests = {blocks::FinishClones::kMethod};
    dying.client.copy({"a", "b"}, [](const Result<Nothing>&) {});
    world.run_for(1s);
    dying.process.crash();
  }

  Caller admin;
  Caller ann;
  Caller bob;
  ArrayId array;
};

TEST_F(Clones, ShareABlobUntilTheLastOfThemIsGone) {
  ASSERT_EQ(copy(ann, "a", "b"), Code::kOk);
  EXPECT_EQ(blobs(), 1);
  ASSERT_THAT(run(ann, &Client::remove_now, "a"), Gives(true));
  EXPECT_EQ(blobs(), 1);
  EXPECT_THAT(get(ann, id_of("b"), kOne), Gives(7));
  ASSERT_THAT(run(ann, &Client::remove_now, "b"), Gives(true));
  EXPECT_EQ(blobs(), 0);
}

TEST_F(Clones, LackWhatIsWrittenWhileTheyAreFilled) {
  ann.tap.lose_requests = {blocks::FinishClones::kMethod};
  std::optional<Code> outcome;
  ann.client.copy({"a", "b"}, [&](const Result<Nothing>& copied) { outcome = copied.code(); });
  world.run_for(500ms);
  for (const GroupId group : {kOne, kOther}) ASSERT_THAT(fill(ann, array, group, 8), IsOk());
  ann.tap.lose_requests.clear();
  ASSERT_TRUE(world.run_until([&] { return outcome == Code::kOk; }, 10s));
  EXPECT_EQ(blobs(), 3);
  EXPECT_THAT(get(ann, id_of("b"), kOne), Gives(7));
  EXPECT_THAT(get(ann, id_of("b"), kOther), Gives(0));
}

TEST_F(Clones, AndUndeletedArraysAreReadOnlyFromReplicasThatHaveAllTheirBlocks) {
  const auto expect_read_at_last_entry = [&](const std::string& name) {
    const blocks::Observe request{kOne, {id_of(name)}};
    const auto seen = world.await<blocks::Observation>(
        [&](auto done) { net::call(ann.tap, {ann.client.leader_of(kOne)}, request, {}, done); });
    EXPECT_EQ(seen->changed, seen->applied) << name;
  };
  ASSERT_EQ(copy(ann, "a", "b"), Code::kOk);
  expect_read_at_last_entry("b");
  remove("a");
  ASSERT_EQ(undelete(ann, "a"), Code::kOk);
  expect_read_at_last_entry("a");
}

TEST_F(Clones, OfADeadCallerAreNeverSeenAndExpire) {
  die_while_copying();
  ASSERT_THAT(run(ann, &Client::remove_now, "a"), Gives(true));
  EXPECT_TRUE(run(admin, &Client::list, "")->empty());
  EXPECT_EQ(blobs(), 1);
  world.run_for(2min);
  EXPECT_EQ(blobs(), 0);
}

TEST_F(Clones, CountTowardTheQuotaButADeadCallersGivesWayToItsRepeat) {
  allow_arrays(2);
  die_while_copying();
  EXPECT_EQ(copy(ann, "a", "c"), Code::kNoSpace);
  EXPECT_EQ(copy(ann, "a", "b"), Code::kOk);
  EXPECT_EQ(run(ann, &Client::copy, catalog::StartCopy{.from = "a", .tag = "t"}).code(),
            Code::kNoSpace);
}

TEST_F(Clones, NeedTheRightToReadAndArePrivate) {
  EXPECT_EQ(copy(bob, "a", "b"), Code::kDenied);
  ASSERT_THAT(run(ann, &Client::share, "a", "bob", Right::read), IsOk());
  ASSERT_EQ(copy(bob, "a", "b"), Code::kOk);
  EXPECT_THAT(add(bob, id_of("b"), kOne, 1), Gives(7));
  EXPECT_THAT(get(ann, array, kOne), Gives(7));
  EXPECT_EQ(get(ann, id_of("b"), kOne).code(), Code::kDenied);

  const blocks::BeginClones unpaid{kOne, 0, {{make(bob, "c")->id, {array}}}};
  const auto send = [&](auto done) {
    net::call(bob.tap, {bob.client.leader_of(kOne)}, unpaid, {}, done);
  };
  EXPECT_EQ(world.await(send).code(), Code::kDenied);
}

TEST_F(Clones, ThatAreTagsRefuseEvenTheOperatorAndEvenOnceUndeleted) {
  ASSERT_THAT(run(ann, &Client::copy, catalog::StartCopy{.from = "a", .tag = "t"}), IsOk());
  for (int round = 0; round < 2; ++round) {
    EXPECT_EQ(add(admin, id_of("a@t"), kOther, 1).code(), Code::kDenied);
    EXPECT_EQ(fill(admin, id_of("a@t"), kOne, 1).code, Code::kDenied);
    EXPECT_EQ(run(admin, &Client::rename, "a@t", "b").code(), Code::kDenied);
    EXPECT_THAT(get(ann, id_of("a@t"), kOne), Gives(7));
    remove("a@t");
    ASSERT_EQ(undelete(ann, "a@t"), Code::kOk);
  }
}

TEST_F(Clones, LeaveAnOldNameWithAnAtAlone) {
  EXPECT_EQ(make(ann, "a@t").code(), Code::kInvalid);
  const ArrayId old = make(admin, "a@t")->id;
  EXPECT_EQ(run(ann, &Client::copy, catalog::StartCopy{.from = "a", .tag = "t"}).code(),
            Code::kExists);
  EXPECT_THAT(add(admin, old, kOne, 1), Gives(0));
}

TEST_F(Clones, AnUndeletedArrayIsPrivateAndMustFitTheQuota) {
  allow_arrays(1);
  ASSERT_THAT(run(ann, &Client::share, "a", "bob", Right::write), IsOk());
  remove("a");
  EXPECT_EQ(kept_for(bob), 0);
  EXPECT_EQ(undelete(bob, "a"), Code::kNotFound);
  ASSERT_THAT(make(ann, "b"), IsOk());
  EXPECT_EQ(undelete(ann, "a"), Code::kNoSpace);
  remove("b");
  ASSERT_EQ(undelete(ann, "a"), Code::kOk);
  EXPECT_THAT(get(ann, id_of("a"), kOne), Gives(7));
  EXPECT_EQ(get(bob, id_of("a"), kOne).code(), Code::kDenied);
  EXPECT_EQ(get(ann, array, kOne).code(), Code::kNotFound);
}

TEST_F(Clones, ADeletedArrayGetsAllOfACommitThatWasBeingResolved) {
  const Caller writer = connect("ann");
  writer.tap.lose_requests = {blocks::Resolve::kMethod};
  ASSERT_THAT(
      run(writer, &Client::commit, patching(writer.client.begin(kOne), array, {kOne, kOther}, 9)),
      IsOk());
  remove("a");
  ASSERT_EQ(undelete(ann, "a"), Code::kOk);
  for (const GroupId group : {kOne, kOther}) EXPECT_THAT(get(ann, id_of("a"), group), Gives(9));
}

TEST_F(Clones, ANamedStepIsNotSavedAgainInAnUndeletedArray) {
  const auto commit = [&] {
    Commit step = patching(ann.client.begin(kOne, "step"), id_of("a"), {kOne, kOther}, 9);
    step.step.arrays = {{id_of("a"), "a"}};
    return run(ann, &Client::commit, step);
  };
  ASSERT_THAT(commit(), IsOk());
  remove("a");
  ASSERT_EQ(undelete(ann, "a"), Code::kOk);
  EXPECT_EQ(commit().code(), Code::kInvalid);
}

TEST_F(Clones, AJobRefusesACopyUntilItIsAccepted) {
  const auto commit = [&](const std::string& name) {
    Commit step = patching(ann.client.begin(kOne, "job/" + name), id_of("a"), {kOne, kOther}, 9);
    step.step.arrays = {{id_of("a"), "a"}};
    return run(ann, &Client::commit, step);
  };
  ASSERT_THAT(commit("before"), IsOk());
  ASSERT_THAT(run(ann, &Client::copy, catalog::StartCopy{.from = "a", .tag = "t"}), IsOk());
  ASSERT_THAT(commit("after"), IsOk());
  remove("a");
  ASSERT_EQ(copy(ann, "a@t", "a"), Code::kOk);
  EXPECT_EQ(commit("before").code(), Code::kInvalid);
  EXPECT_EQ(commit("after").code(), Code::kInvalid);
  EXPECT_EQ(commit("new").code(), Code::kInvalid);
  ASSERT_THAT(
      run(ann, &Client::change_job, catalog::ChangeJob{catalog::ChangeJob::Kind::kAccept, "job"}),
      IsOk());
  EXPECT_EQ(commit("after").code(), Code::kExists);
  EXPECT_THAT(commit("new"), IsOk());
}

class SharedCoordinates : public Clones {
 protected:
  // Every node has now cached Ann's right to write them.
  SharedCoordinates() : coordinates(make(ann, name)->id) {
    for (std::uint32_t group = 0; group < 6; ++group)
      EXPECT_THAT(fill(ann, coordinates, GroupId{group}, 5), IsOk());
    EXPECT_THAT(run(ann, &Client::set_attributes,
                    catalog::SetAttributes{"a", {{catalog::kCoordinatesKey, name}}}),
                IsOk());
  }

  const std::string name = ".coordinates/" + std::string(24, 'c');
  ArrayId coordinates;
};

TEST_F(SharedCoordinates, TakeNoWriteEvenOfTheirOwnerOrTheOperator) {
  for (const Caller& caller : {ann, admin}) {
    for (std::uint32_t group = 0; group < 6; ++group) {
      EXPECT_EQ(add(caller, coordinates, GroupId{group}, 1).code(), Code::kDenied);
      EXPECT_EQ(fill(caller, coordinates, GroupId{group}, 1).code, Code::kDenied);
      EXPECT_THAT(get(caller, coordinates, GroupId{group}), Gives(5));
    }
  }
}

// The second edit comes before the first is applied, so it finds nothing to freeze. That leaves
// what an earlier release did.
TEST_F(Clones, CoordinatesThatAreAlreadyInUseAreFrozenSoon) {
  const std::string name = ".coordinates/" + std::string(24, 'c');
  bool is_frozen = false;
  world.on_request = [&](sim::Process&, const net::Request& request) {
    is_frozen |= request.method == blocks::Freeze::kMethod;
  };
  const replication::Host& leader = servers.at(first.catalog.front())->host();
  const LogIndex before = leader.status().back().last_index;
  world.offload_delay = 20ms;
  ann.client.create({.name = name}, [](const Result<catalog::ArrayInfo>&) {});
  ASSERT_TRUE(world.run_until([&] { return leader.status().back().last_index > before; }, 1s));
  ASSERT_THAT(run(ann, &Client::set_attributes,
                  catalog::SetAttributes{"a", {{catalog::kCoordinatesKey, name}}}),
              IsOk());
  world.on_request = nullptr;
  ASSERT_FALSE(is_frozen);
  EXPECT_EQ(add(ann, id_of(name), kOne, 1).code(), Code::kDenied);
  world.run_for(6s);
  EXPECT_EQ(add(admin, id_of(name), kOne, 1).code(), Code::kDenied);
}

TEST_F(SharedCoordinates, TakeNoEdit) {
  for (const Caller& caller : {ann, admin}) {
    EXPECT_EQ(
        run(caller, &Client::set_attributes, catalog::SetAttributes{name, {{"k", "v"}}}).code(),
        Code::kDenied);
    const catalog::Amend longer{.array = coordinates,
                                .length = Index{6} * 4096,
                                .new_length = Index{7} * 4096,
                                .decider = {{"step", caller.client.begin(kOne).id}}};
    EXPECT_EQ(run(caller, &Client::amend, longer).code(), Code::kDenied);
    EXPECT_EQ(run(caller, &Client::rename, "a", ".coordinates/" + std::string(24, 'd')).code(),
              Code::kDenied);
    EXPECT_FALSE(run(caller, &Client::rename, name, "other").ok());
    EXPECT_FALSE(run(caller, &Client::remove_now, name).ok());
  }
}

TEST_F(Clones, AUsersWordAlonePurgesNothing) {
  remove("a");
  EXPECT_THAT(run(ann, &Client::make_room), Gives(false));
  crash(NodeId{2});
  EXPECT_THAT(run(ann, &Client::make_room), Gives(false));
  EXPECT_EQ(undelete(ann, "a"), Code::kOk);
}

TEST_F(Clones, AWantOfRoomThatIsLongOverPurgesNothing) {
  remove("a");
  crowd_a_disk_briefly();
  world.run_for(40s);
  EXPECT_THAT(run(ann, &Client::make_room), Gives(false));
  EXPECT_THAT(run(admin, &Client::make_room), Gives(false));
  EXPECT_EQ(kept_for(ann), 1);
}

TEST_F(Clones, RoomIsMadeFromWhoeverHoldsMostOnTheDisk) {
  ASSERT_EQ(copy(ann, "a", "shares all its blocks"), Code::kOk);
  ASSERT_THAT(make(ann, "unwritten"), IsOk());
  remove("shares all its blocks");
  remove("unwritten");
  ASSERT_THAT(fill(bob, make(bob, "b")->id, kOne, 1), IsOk());
  ASSERT_THAT(run(bob, &Client::remove, "b"), Gives(true));
  crowd_a_disk_briefly();
  EXPECT_THAT(run(admin, &Client::make_room), Gives(true));
  EXPECT_EQ(kept_for(ann), 2);
  EXPECT_EQ(kept_for(bob), 0);
}

TEST_F(Clones, OneUsersOldVersionsPushOutNobodyElsesDeletedArrays) {
  remove("a");
  const ArrayId bobs = make(bob, "b")->id;
  std::vector<Result<Snapshot>> snapshots;
  for (int version = 1; version <= 4; ++version) {
    ASSERT_THAT(fill(bob, bobs, kOne, version), IsOk());
    snapshots.push_back(
        run(bob, &Client::snapshot, Scope{{bobs, {kOne}}}, blocks::HandleLengths{}, std::nullopt));
  }
  world.run_for(10s);
  crowd_a_disk_briefly();
  EXPECT_THAT(run(admin, &Client::make_room), Gives(false));
  EXPECT_EQ(kept_for(ann), 1);
  snapshots.clear();
  world.run_for(15s);
  EXPECT_THAT(run(admin, &Client::make_room), Gives(true));
}

TEST_F(Clones, AWriteStopsWaitingForRoomThatKeepsComingInVain) {
  for (const auto& [node, server] : servers) {
    net::serve<catalog::MakeRoom>(*world.node(node),
                                  [](const auto&, auto, auto done) { done(true); });
    net::serve<blocks::Element>(*world.node(node),
                                [](const auto&, auto, auto done) { done(Status{Code::kNoSpace}); });
    net::serve<blobs::Upload>(*world.node(node),
                              [](const auto&, auto, auto done) { done(Status{Code::kNoSpace}); });
  }
  const auto write = [&](auto done) {
    ann.client.element(kOne, op(blocks::ElementOp::Kind::kFetchAdd, array, kOne, 1), done);
  };
  const auto upload = [&](auto done) {
    ann.client.upload(kOne, {ann.client.begin(kOne).id, 0},
                      storage::Blob::of(Buffer::copy_of("block")), storage::Sequel::kNone, done);
  };
  EXPECT_EQ(world.await<blocks::Bits>(write, 3min).code(), Code::kNoSpace);
  EXPECT_EQ(world.await<Nothing>(upload, 3min).code(), Code::kNoSpace);
}

TEST_F(Clones, TheOldestDeletedArraysMakeRoomFirst) {
  crowd_a_disk_briefly();
  ASSERT_EQ(copy(ann, "a", "b"), Code::kOk);
  EXPECT_THAT(run(ann, &Client::make_room), Gives(false));
  remove("a");
  remove("b");
  EXPECT_THAT(run(bob, &Client::make_room), Gives(false)) << "they are not his";
  EXPECT_THAT(run(ann, &Client::make_room), Gives(true));
  EXPECT_EQ(undelete(ann, "a"), Code::kNotFound);
  EXPECT_EQ(undelete(ann, "b"), Code::kOk);
}

}  // namespace
}  // namespace tarn::store
