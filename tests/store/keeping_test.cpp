// A deleted array is kept for its time, whatever the clocks do, and is then discarded.
#include "store/fixture.hpp"

namespace tarn::store {
namespace {

// The parameter is by how many days the clocks leap.
class Keeping : public StoreTest, public testing::WithParamInterface<int> {
 protected:
  static constexpr Duration kTime = 10min;

  Keeping() {
    keep_deleted = kTime;
    found({0, 1, 2});
  }

  static std::chrono::seconds leap() { return std::chrono::days(GetParam()); }
  void set_clocks(std::chrono::seconds error) {
    for (const auto& [node, server] : servers)
      world.node(node)->jump_wall_clock(error - wall_clock_error);
    wall_clock_error = error;
  }
  void remove() {
    const Caller caller = connect("");
    create(caller, "a");
    removed_ = world.now();
    ASSERT_THAT(run(caller, &Client::remove, "a"), Gives(true));
  }
  bool is_kept_after(Duration age) {
    world.run_for(removed_ + age - world.now());
    return !run(connect(""), &Client::list_deleted, "")->empty();
  }
  void expect_its_whole_time() {
    EXPECT_TRUE(is_kept_after(kTime - 1s));
    set_clocks({});
    EXPECT_FALSE(is_kept_after(kTime + 3min));
  }

 private:
  Duration removed_{};
};

TEST_P(Keeping, OutlastsALeapWhileTheNodesRun) {
  remove();
  set_clocks(leap());
  expect_its_whole_time();
}

TEST_P(Keeping, OutlastsALeapWhileTheyAreStopped) {
  remove();
  for (const catalog::Member& member : first.members) crash(member.id);
  set_clocks(leap());
  for (const catalog::Member& member : first.members) start_node(member.id);
  expect_its_whole_time();
}

TEST_P(Keeping, OutlastsALeapAtEachChangeOfLeader) {
  remove();
  for (const catalog::Member& member : first.members) {
    world.run_for(40s);
    crash(member.id);
    set_clocks(wall_clock_error + leap());
    world.run_for(5s);
    start_node(member.id);
  }
  expect_its_whole_time();
}

TEST_P(Keeping, OutlastsClocksThatWereSlowAtTheRemoval) {
  set_clocks(-std::chrono::abs(leap()));
  remove();
  set_clocks({});
  expect_its_whole_time();
}

TEST_P(Keeping, EndsInTimeThoughClocksWereFastAtTheRemoval) {
  set_clocks(std::chrono::abs(leap()));
  remove();
  set_clocks({});
  expect_its_whole_time();
}

TEST_P(Keeping, OutlastsLeapsOfTheSteadyClocks) {
  remove();
  for (int count = 0; count < 50; ++count) {
    for (const auto& [node, server] : servers)
      world.node(node)->jump_steady_clock(std::chrono::abs(leap()) / 50);
    world.run_for(5s);
  }
  expect_its_whole_time();
}

TEST_P(Keeping, EndsWithinAMinuteOfItsTime) {
  world.run_for(std::chrono::seconds(GetParam() + 8));
  remove();
  EXPECT_FALSE(is_kept_after(kTime + 1min));
}

INSTANTIATE_TEST_SUITE_P(Days, Keeping, testing::Values(-8, 8));

}  // namespace
}  // namespace tarn::store
