// `tarn history` and `tarn explain`, on real nodes.
#include <gmock/gmock.h>

#include <csignal>
#include <thread>

#include "base/os/file.hpp"
#include "support/local_cluster.hpp"

namespace tarn::testing {
namespace {

using ::testing::ContainsRegex;
using ::testing::HasSubstr;
using ::testing::Not;

Command nightly_on(const LocalCluster& cluster, const char* cycles) {
  return cluster.command({built("nightly"), "--lat", "256", "--lon", "320", "--cycles", cycles});
}

void await_explanation(const LocalCluster& cluster, const std::string& pattern) {
  const auto end = std::chrono::steady_clock::now() + std::chrono::seconds(100);
  Outcome told;
  do {
    told = cluster.tarn({"explain"});
    if (::testing::Value(told.out, ContainsRegex(pattern))) return;
    std::this_thread::sleep_for(std::chrono::milliseconds(200));
  } while (std::chrono::steady_clock::now() < end);
  FAIL() << pattern << " never came: " << told;
}

TEST(History, FollowsARunThroughAPauseAKillAndItsOwnDeath) {
  const LocalCluster cluster(5, {"--threads", "1"});
  EXPECT_THAT(cluster.tarn({"explain"}).err, HasSubstr("there is no run"));
  // It stays in one stencil, on every node that answers. So no fault can fall between steps.
  Command endless = nightly_on(cluster, "1");
  endless.arguments.insert(endless.arguments.end(), {"--sweeps", "1000000000"});
  endless.environment["TARN_POLICY"] = "fetch";
  Process nightly(endless);
  await_explanation(cluster, "is still running.*It is in stencil at cycle.cpp:[0-9]+");

  cluster.pause(4);
  await_explanation(cluster, "Node 4 [^ ]+ fell silent");
  cluster.resume(4);
  await_explanation(cluster, "Node 4 [^ ]+ was paused");
  cluster.kill(0);  // It is one of those that keep the record.
  await_explanation(cluster, "Node 0 [^ ]+ was killed");

  nightly.signal(SIGKILL);
  await_explanation(cluster, "was killed, or crashed.*Node 0 [^ ]+ was killed");
  EXPECT_THAT(cluster.tarn({"history"}).out, ContainsRegex("cut short.* nightly +node"));
}

TEST(History, OutlivesARestartAndShowsUsersOnlyTheirOwn) {
  const LocalCluster cluster(3, {"--threads", "1"});
  const std::string ann = cluster.issue_key("ann");
  const std::string bob = cluster.issue_key("bob");
  Command command = nightly_on(cluster, "1");
  command.environment["TARN_CLUSTER"] = ann;
  for (int night = 0; night < 2; ++night) ASSERT_EQ(run(command).exit_code, 0);
  await_explanation(cluster, "and took");
  for (int node = 0; node < 3; ++node) cluster.kill(node);
  cluster.restart();

  const std::string listed = cluster.tarn({"history", "--cluster", ann}).out;
  ASSERT_THAT(listed, ContainsRegex("ended .* ann +nightly.*ended .* ann +nightly"));
  EXPECT_EQ(cluster.tarn({"history"}).out, listed);
  const std::string id = listed.substr(listed.find('\n') + 1, 12);
  EXPECT_THAT(cluster.tarn({"history", "--cluster", bob}).out, Not(HasSubstr(id)));
  EXPECT_THAT(cluster.tarn({"explain", id, "--cluster", bob}).err, HasSubstr("there is no run"));
  EXPECT_THAT(cluster.tarn({"explain", "--user", "ann", "--cluster", bob}).err,
              HasSubstr("only a run's own user"));

  const std::string page = cluster.folder() / "page.html";
  const Outcome told =
      cluster.tarn({"explain", id.substr(0, 9), "--against", "nightly", "--html", page});
  EXPECT_THAT(told.out, ContainsRegex("Run " + id + ".*Against run .*CHANGE.*saves")) << told;
  EXPECT_THAT(told.out, Not(HasSubstr("Against run " + id)));
  EXPECT_THAT(*os::read_tail(page, 1 << 20), HasSubstr("stencil at cycle.cpp"));
}

}  // namespace
}  // namespace tarn::testing
