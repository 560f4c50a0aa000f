#include "history/evidence.hpp"

#include <gmock/gmock.h>

#include <functional>
#include <random>

#include "history/clocks.hpp"
#include "history/explanation.hpp"

namespace tarn::history {
namespace {

using namespace std::chrono_literals;
using ::testing::HasSubstr;
using ::testing::Not;

constexpr NodeId kVictim{5};

void spend(Part& part, Use use, float seconds) {
  part.split[static_cast<std::size_t>(use)] += seconds * static_cast<float>(part.threads);
  part.seconds += seconds;
  part.done.time += std::chrono::ceil<Duration>(std::chrono::duration<float>(seconds));
}

Part part_of(std::uint32_t node, float seconds) {
  Part part{.node = NodeId{node}, .threads = 2, .split = std::vector<float>(kUses), .work = 1000};
  spend(part, Use::kComputing, seconds);
  return part;
}

// Ten loops on sixteen machines, which differ by chance.
std::vector<Suspect> suspects_with(const std::function<void(Part&)>& change) {
  std::mt19937 random(1);
  std::uniform_real_distribution<float> noise(0, 0.15F);
  Evidence evidence;
  double now = 0;
  for (int loop = 0; loop < 10; ++loop) {
    std::vector<Part> parts;
    for (std::uint32_t node = 0; node < 16; ++node) {
      Part& part = parts.emplace_back(part_of(node, 1 + noise(random)));
      for (const Use use : {Use::kCore, Use::kDisk, Use::kPeers}) spend(part, use, noise(random));
      change(part);
    }
    Span span{.began = now};
    const std::vector<Machine> machines = span.sum_up(parts, {});
    now += span.seconds = span.done.last;
    evidence.weigh(span, machines);
  }
  return evidence.suspects(now);
}

void expect_blame(Trouble trouble, const std::function<void(Part&)>& change) {
  const std::vector<Suspect> suspects = suspects_with([&](Part& part) {
    if (part.node == kVictim) change(part);
  });
  ASSERT_EQ(suspects.size(), 1) << words_for(trouble);
  EXPECT_EQ(suspects[0].node, kVictim);
  EXPECT_STREQ(words_for(suspects[0].trouble), words_for(trouble));
}

TEST(Evidence, BlamesNobodyByChanceOrIfAllAreSlow) {
  EXPECT_THAT(suspects_with([](Part&) {}), ::testing::IsEmpty());
  EXPECT_THAT(suspects_with([](Part& part) { spend(part, Use::kDisk, 3); }), ::testing::IsEmpty());
}

TEST(Evidence, BlamesNobodyForItsBodiesWaitsOrForWorkingAlone) {
  const auto sleeps = [](Part& part) { spend(part, Use::kBlocked, part.node == kVictim ? 5 : 0); };
  EXPECT_THAT(suspects_with(sleeps), ::testing::IsEmpty());
  const auto works_alone = [](Part& part) {
    part.node == kVictim ? spend(part, Use::kDisk, 5) : void(part.work = 0);
  };
  EXPECT_THAT(suspects_with(works_alone), ::testing::IsEmpty());
}

TEST(Evidence, TellsEachKindOfTrouble) {
  expect_blame(Trouble::kPaused, [](Part& part) { spend(part, Use::kStopped, 1); });
  expect_blame(Trouble::kSlowDisk, [](Part& part) { spend(part, Use::kDisk, 1); });
  expect_blame(Trouble::kSlowLink, [](Part& part) { spend(part, Use::kCredit, 1); });
  expect_blame(Trouble::kSlowCores, [](Part& part) { spend(part, Use::kCore, 1); });
  expect_blame(Trouble::kSlowCores, [](Part& part) { spend(part, Use::kComputing, 1); });
  expect_blame(Trouble::kSlowCores, [](Part& part) { part.work /= 2; });  // Others took the rest.
  expect_blame(Trouble::kSlowCores, [](Part& part) {
    spend(part, Use::kCore, 1);
    spend(part, Use::kStopped, 0.05F);
  });
  expect_blame(Trouble::kRival, [](Part& part) {
    spend(part, Use::kCore, 1);
    part.cores.others = 1;
  });
  expect_blame(Trouble::kMoreWork, [](Part& part) {
    spend(part, Use::kComputing, 1);
    part.work *= 2;
  });
}

TEST(Evidence, DoesNotBlameThoseThatWaitForTheSlowOne) {
  const std::vector<Suspect> suspects = suspects_with([](Part& part) {
    if (part.node == kVictim) spend(part, Use::kDisk, 2);
    if (part.node != NodeId{4} && part.node != NodeId{6}) return;
    spend(part, Use::kPeers, 2.5);
    part.awaited = kVictim;
    part.awaited_s = 2.5;
  });
  ASSERT_EQ(suspects.size(), 1);
  EXPECT_EQ(suspects[0].node, kVictim);
}

TEST(Span, HasMarksAndTheSplitUpToNineTenthsInOneSizeForAnyCluster) {
  std::set<std::size_t> sizes;
  for (const std::uint32_t count : {10, 1000}) {
    std::vector<Part> parts;
    parts.reserve(count + 1);
    for (std::uint32_t node = 0; node < count; ++node)
      parts.push_back(part_of(node, 10 * static_cast<float>(node + 1) / static_cast<float>(count)));
    parts.push_back(part_of(0, 0.001F));  // Another loop of the convoy.
    Span span;
    span.sum_up(parts, {});
    EXPECT_EQ(span.machines, count);
    EXPECT_NEAR(span.done.half, 5, 0.01);
    EXPECT_NEAR(span.done.most, 9, 0.01);
    EXPECT_NEAR(span.done.last, 10, 0.01);
    EXPECT_NEAR(span.split.total(), 9 * 2 * count, 1);
    EXPECT_EQ(span.last.at(0).node, NodeId{count - 1});
    sizes.insert(size_of(wire::encode(span)));
  }
  EXPECT_EQ(sizes.size(), 1);
}

TEST(Clocks, DiscountAWaitOnTheWayBackButNotARestart) {
  const auto reply = [](Duration heard, Duration own) {
    return Part{.done = {Time(heard)}, .done_ns = own.count()};
  };
  Clocks clocks;
  EXPECT_EQ(clocks.done_at(reply(11s, 501s), Time(10s)), Time(11s));
  EXPECT_EQ(clocks.done_at(reply(29s, 511s), Time(20s)), Time(21001ms));
  EXPECT_EQ(clocks.done_at(reply(91s, 5s), Time(90s)), Time(91s));
}

TEST(Run, StaysWithinWhatANodeTakesAndKeepsItsLongestLoop) {
  history::Run run;
  const std::vector parts{part_of(0, 1), part_of(1, 1), part_of(2, 1), part_of(3, 1)};
  for (int loop = 0; loop < 2000; ++loop) {
    Span span{.what = std::to_string(loop) + std::string(5000, 'x'),
              .seconds = loop == 7 ? 9.F : 1};
    span.sum_up(parts, {});
    run.keep(span, run.count(span.kind, span.what, loop, loop + 1, false));
    run.add({.reason = span.what});
  }
  EXPECT_LT(size_of(wire::encode(run)), KeepRun::kMostBytes);
  EXPECT_EQ(run.summary.loops, 2000);
  EXPECT_EQ(run.in_loops_s, 2000);
  EXPECT_EQ(std::ranges::max(run.spans, {}, &Span::seconds).seconds, 9);
}

TEST(Explanation, KeepsUsersTextAsText) {
  const std::string text = "\"><script>\x1b[2J\xc2\x9b";
  Explained one;
  one.run.summary = {.program = text, .began_unix = NAN, .seconds = INFINITY, .setbacks = 1};
  one.run.running = text;
  one.run.sites[text].seconds = NAN;
  one.run.spans.push_back({.what = text});
  one.run.setbacks.push_back({.cause = text, .reason = text});
  one.run.suspects.push_back({.machine = text, .trouble = Trouble{200}});
  const std::string page = page_of(one, &one);
  EXPECT_THAT(page, HasSubstr("&quot;&gt;&lt;script&gt;"));
  EXPECT_THAT(page, Not(HasSubstr("<script")));
  for (const std::string& shown : {page, overview_of(one, &one), table_of_sites(one.run, nullptr)})
    EXPECT_EQ(shown.find_first_of("\x1b\x9b"), std::string::npos);
}

}  // namespace
}  // namespace tarn::history
