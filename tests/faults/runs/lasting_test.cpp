// Each fault stays until the callers have got past it, so none can pass by waiting for its end.
// `./run bench lasting-faults` times the waits.
#include <gmock/gmock.h>

#include <map>

#include "faults/bad_links.hpp"
#include "faults/lasting_faults.hpp"
#include "node/health/protocol.hpp"
#include "support/scratch.hpp"

namespace tarn::faults {

// NOLINTNEXTLINE(readability-identifier-naming): GoogleTest looks for this name.
void PrintTo(const LastingFault& fault, std::ostream* out) { *out << fault.name; }
// NOLINTNEXTLINE(readability-identifier-naming)
void PrintTo(const BadLink& fault, std::ostream* out) { *out << fault.name; }

namespace {

// Whether each of several kinds of operation has begun since `from` and succeeded, and none that
// began before the last of those is still waiting.
bool has_got_past(const Record& record, Instant from) {
  Instant last = from;
  for (const char* label : {"fetch_add", "on", "forall", "reduce", "remove", "model read back"}) {
    Instant first = std::numeric_limits<Instant>::max();
    for (const Attempt& attempt : record.attempts) {
      const history::Operation& operation = attempt.operation;
      if (operation.label == label && operation.began > from && operation.ended != 0 &&
          operation.outcome == history::Outcome::kDone) {
        first = std::min(first, operation.began);
      }
    }
    last = std::max(last, first);
  }
  return last < now() && std::ranges::none_of(record.attempts, [&](const Attempt& attempt) {
           return attempt.operation.ended == 0 && attempt.operation.began <= last;
         });
}

::testing::AssertionResult callers_get_on(const Rig& rig) {
  const Instant from = now();
  if (testing::eventually([&] { return has_got_past(read_record(rig.record_folder()), from); }))
    return ::testing::AssertionSuccess();
  auto failure = ::testing::AssertionFailure();
  std::map<std::string, int> done;
  for (const Attempt& attempt : read_record(rig.record_folder()).attempts) {
    const history::Operation& operation = attempt.operation;
    if (operation.ended == 0)
      failure << "\n" << operation.label << " has waited for " << now() - operation.began << " ns";
    else if (operation.began > from)
      done[operation.label] += operation.outcome == history::Outcome::kDone ? 1 : 0;
  }
  return failure << "\nDone meanwhile: " << ::testing::PrintToString(done);
}

class Lasting : public ::testing::TestWithParam<LastingFault> {};

TEST_P(Lasting, StopsNoCallerAndIsShownInTheStatus) {
  const LastingFault& fault = GetParam();
  const testing::Scratch scratch;
  Rig rig({.folder = scratch.path() / "rig",
           .nodes = fault.nodes,
           .machines = fault.machines,
           .metrics = true,
           .installed = fault.installed});
  start_mixed_load(rig);
  ASSERT_TRUE(callers_get_on(rig));
  const Inflicted inflicted = fault.inflict(rig, 0);
  EXPECT_TRUE(callers_get_on(rig));
  EXPECT_TRUE(testing::eventually([&] { return inflicted.is_shown(rig.status()); }));
  if (inflicted.is_in_metrics) {
    EXPECT_TRUE(testing::eventually(inflicted.is_in_metrics));
  }
  inflicted.lift();
  EXPECT_TRUE(testing::eventually([&] { return !inflicted.is_shown(rig.status()); }));
  if (inflicted.is_in_metrics) {
    EXPECT_TRUE(testing::eventually(std::not_fn(inflicted.is_in_metrics)));
  }
  const testing::Outcome verdict = rig.finish();
  EXPECT_EQ(verdict.exit_code, 0) << verdict;
}

INSTANTIATE_TEST_SUITE_P(Fault, Lasting,
                         ::testing::ValuesIn(lasting_faults().begin(), lasting_faults().end()),
                         ::testing::PrintToStringParamName());

class LastingBadLink : public ::testing::TestWithParam<BadLink> {};

TEST_P(LastingBadLink, StopsNoCaller) {
  const testing::Scratch scratch;
  Rig rig({.folder = scratch.path() / "rig", .machines = 5});
  start_mixed_load(rig);
  ASSERT_TRUE(callers_get_on(rig));
  const int leader = rig.await_health().at("groups").at(0).at("leader");
  GetParam().inflict(rig.proxy(), Party::node(leader), Party::node((leader + 1) % rig.size()));
  EXPECT_TRUE(callers_get_on(rig));
  mend_links(rig.proxy());
  const testing::Outcome verdict = rig.finish();
  EXPECT_EQ(verdict.exit_code, 0) << verdict;
}

INSTANTIATE_TEST_SUITE_P(Fault, LastingBadLink,
                         ::testing::ValuesIn(bad_links().begin(), bad_links().end()),
                         ::testing::PrintToStringParamName());

// Behind a full link, the replies to its reports may all come too late.
TEST(SlowNode, GivesUpTheLeadThoughNoReplyTellsItItsVerdict) {
  const testing::Scratch scratch;
  Rig rig({.folder = scratch.path() / "rig", .nodes = 4, .machines = 4});
  rig.proxy().set_edit(health::Report::kMethod, [](const Buffer& bytes) {
    health::Report::Reply reply = wire::decode<health::Report::Reply>(bytes).value();
    reply.health.reset();
    return wire::encode_flat(reply);
  });
  rig.await_status("let node 3 lead", [](const nlohmann::json& state) {
    return state.at("nodes").at(3).value("leads", 0) > 0;
  });
  rig.proxy().set_rate(Party::node(3), 8e6);
  const auto status = rig.await_status(
      "take the lead from a slow node",
      [](const nlohmann::json& state) { return state.at("nodes").at(3).value("leads", 1) == 0; });
  EXPECT_GT(status.at("nodes").at(3).at("replicas"), 0);
}

TEST(SlowNode, IsReplacedIfItStaysSlow) {
  const testing::Scratch scratch;
  Rig rig({.folder = scratch.path() / "rig", .nodes = 4, .machines = 4, .metrics = true});
  rig.start_caller("probe");
  rig.proxy().set_rate(Party::node(3), 8e6);
  const auto status = rig.await_status("replace a slow node", [](const nlohmann::json& state) {
    return state.at("nodes").at(3).value("replicas", 1) == 0;
  });
  EXPECT_EQ(status.at("nodes").at(3).at("slow").at("resource"), "link");
  for (const char* command : {"status", "top"}) {
    EXPECT_THAT(testing::run(rig.command({testing::built("tarn"), command})).out,
                ::testing::HasSubstr("Node 3 on m3 is slow: its link is at"));
  }
  const auto is_below_one = ::testing::ContainsRegex(
      "\ntarn_slow_speed_ratio\\{resource=\"link\"\\} (0\\.[0-9]+|[0-9.]+e-[0-9]+)\n");
  EXPECT_TRUE(testing::eventually([&] { return ::testing::Value(Rig::metrics(3), is_below_one); }))
      << Rig::metrics(3);
  const testing::Outcome verdict = rig.finish();
  EXPECT_EQ(verdict.exit_code, 0) << verdict;
}

}  // namespace
}  // namespace tarn::faults
