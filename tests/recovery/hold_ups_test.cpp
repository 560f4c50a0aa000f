// Steps among machines that are uneven, that slow down for a while or for good, and that are judged
// so rightly or wrongly. The rule and the machine are the shipped ones.
#include "caller/recovery/hold_ups.hpp"

#include <gtest/gtest.h>

#include <cmath>
#include <functional>

#include "caller/recovery/machine.hpp"
#include "simworld/random.hpp"

namespace tarn::recovery {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMoment = 50ms;

double to_seconds(Duration time) { return std::chrono::duration<double>(time).count(); }
double drawn(sim::Random& random, double least, double most) {
  return least + (most - least) * random.fraction();
}
std::uint32_t drawn_node(std::uint32_t nodes, sim::Random& random) {
  return static_cast<std::uint32_t>(random.below(nodes));
}

// The node is judged slow meanwhile, though its speed may be 1.
struct Spell {
  std::uint32_t node = 0;
  double speed = 1;
  Duration from{};
  Duration until = 1000h;
};

struct Fleet {
  std::uint32_t nodes = 8;
  Duration work = 60s;  // Of the usual node, in all launches.
  int launches = 1;
  // If so, all exchange work through relays, and go at the pace of the slowest link.
  bool is_coupled = false;
  double unevenness = 1.5;  // The most that one node's part of a launch takes, over the usual.
  std::vector<Spell> spells;
  bool is_watched = true;
};

class ModelStep {
 public:
  ModelStep(Fleet fleet, std::uint64_t seed) : fleet_(std::move(fleet)), random_(seed) {
    while (!try_once() && now_ < 24h) ++replays;
    seconds = to_seconds(now_);
  }

  int replays = 0;
  double seconds = 0;
  std::set<NodeId> blamed;

 private:
  void follow_spells() {
    speeds_.clear();
    for (const Spell& spell : fleet_.spells)
      if (spell.from <= now_ && now_ < spell.until) speeds_[NodeId{spell.node}] = spell.speed;
  }
  double speed_of(NodeId node) const { return speeds_.contains(node) ? speeds_.at(node) : 1; }

  // Gives what each has done in one moment.
  Look advance(bool is_seen) {
    follow_spells();
    const NodeId slowest = std::ranges::min_element(left_, {}, [&](const auto& one) {
                             return speed_of(one.first);
                           })->first;
    const NodeId relay = (left_.begin()->first != slowest ? *left_.begin() : *left_.rbegin()).first;
    Look look{.at = Time(now_ += kMoment)};
    for (auto& [node, left] : left_) {
      const double speed = speed_of(fleet_.is_coupled ? slowest : node);
      const double done = std::min(left, speed * to_seconds(kMoment));
      left -= done;
      processor_ns_[node] += static_cast<std::int64_t>(done * 1e9);
      if (!is_seen) continue;
      Stance stance{left > 0, left > 0 && random_.chance(speed), {}, processor_ns_[node]};
      if (fleet_.is_coupled && left > 0 && node != slowest)
        stance.awaited = node == relay ? slowest : relay;
      look.stances[node] = stance;
      if (speeds_.contains(node)) look.doubted.insert(node);
    }
    return look;
  }

  bool try_once() {
    const Duration began = now_;
    follow_spells();
    left_.clear();
    for (std::uint32_t node = 0; node < fleet_.nodes; ++node)
      if (!speeds_.contains(NodeId{node})) left_[NodeId{node}] = 0;
    HoldUps hold_ups;
    Duration unseen{};
    for (int launch = 0; launch < fleet_.launches; ++launch) {
      for (auto& [node, left] : left_)
        left = to_seconds(fleet_.work) / fleet_.launches *
               std::pow(fleet_.unevenness, std::pow(drawn(random_, -1, 1), 9));
      while (std::ranges::any_of(left_, [](const auto& one) { return one.second > 0; })) {
        const Duration least = lessons_.forbearance.least_hold_up;
        const bool is_seen = (unseen += kMoment) >= HoldUps::between_looks(now_ - began, least);
        Look look = advance(is_seen);
        if (now_ >= 24h) return false;
        if (!is_seen || !fleet_.is_watched) continue;
        look.span = std::exchange(unseen, {});
        const std::optional<HoldUp> hold_up = hold_ups.note(look, now_ - began, least);
        if (!hold_up) continue;
        blamed.insert(hold_up->node);
        give_up(*hold_up, began);
        return false;
      }
    }
    return true;
  }

  void give_up(HoldUp hold_up, Duration began) {
    const Setback setback{.cause = Cause::kHeldUp,
                          .suspect = hold_up.node,
                          .began = Time(began),
                          .ended = Time(now_),
                          .held_up_for = hold_up.waited};
    Action action = machine_.on(setback, Time(now_));
    if (action.next == Next::kCheckCluster) action = machine_.on(ClusterChecked{}, Time(now_));
    EXPECT_EQ(action.next, Next::kTry);
  }

  const Fleet fleet_;
  sim::Random random_;
  Duration now_{};
  std::map<NodeId, double> speeds_;  // Of those that are judged slow.
  std::map<NodeId, double> left_;    // Seconds of each home's work in this launch.
  std::map<NodeId, std::int64_t> processor_ns_;
  NodeTable nodes_;
  Lessons lessons_;
  Machine machine_{nodes_, lessons_};
};

// As on rented machines: each is set aside every eight minutes, for 8 to 60 s.
std::vector<Spell> drawn_spells(std::uint32_t nodes, sim::Random& random,
                                const std::function<double()>& speed) {
  std::vector<Spell> spells;
  for (Duration now{}; now < 15min; now += random.between(Duration{}, Duration(16min) / nodes))
    spells.push_back({drawn_node(nodes, random), speed(), now,
                      now + random.between(Duration(8s), Duration(60s))});
  return spells;
}

Fleet drawn_fleet(std::uint32_t nodes, sim::Random& random) {
  return {.nodes = nodes,
          .work = random.between(Duration(5s), Duration(40s)),
          .launches = static_cast<int>(random.between(1, 8)),
          .is_coupled = random.chance(0.5)};
}

TEST(HoldUps, VerdictsAloneReplayNoStepHoweverLongItsStragglersTake) {
  for (const std::uint32_t nodes : {3, 8, 128, 400}) {
    for (std::uint64_t seed = 0; seed < 8; ++seed) {
      sim::Random random(seed);
      Fleet fleet = drawn_fleet(nodes, random);
      fleet.unevenness = 5;
      fleet.spells = drawn_spells(nodes, random, [] { return 1; });
      fleet.spells.push_back({drawn_node(nodes, random), 1, 1ms});
      EXPECT_EQ(ModelStep(fleet, seed).replays, 0) << nodes << " nodes, seed " << seed;
    }
  }
}

TEST(HoldUps, ANodeThatStaysSlowOrHangsCostsAboutTwiceTheWorkBeforeIt) {
  for (const std::uint32_t nodes : {3, 128, 400}) {
    for (std::uint64_t seed = 0; seed < 12; ++seed) {
      sim::Random random(seed);
      Fleet fleet = drawn_fleet(nodes, random);
      fleet.unevenness = 1;
      const Spell spell{drawn_node(nodes, random), 0.02 * static_cast<double>(seed % 3),
                        random.between(Duration(1ms), fleet.work / 2)};
      fleet.spells = {spell};
      const ModelStep step(fleet, seed);
      EXPECT_EQ(step.blamed, std::set{NodeId{spell.node}}) << seed;
      // The others first finish their parts of this launch and maybe the next, if they can.
      const Duration before =
          spell.from + (fleet.is_coupled ? 0s : 2 * fleet.work / fleet.launches);
      EXPECT_LT(step.seconds, 2.4 * to_seconds(before) + to_seconds(fleet.work) + 1.5) << seed;
    }
  }
}

TEST(HoldUps, AMildlySlowLinkIsGivenUpThoughAllGoOnAtItsPace) {
  for (const std::uint32_t nodes : {3, 400})
    EXPECT_LT(ModelStep({nodes, 60s, 1, true, 1, {{1, 0.25, 2s}}}, 1).seconds, 90) << nodes;
}

TEST(HoldUps, ASpellThatIsShorterThanTheWorkBeforeItIsWaitedOut) {
  for (const bool is_coupled : {false, true})
    EXPECT_EQ(ModelStep({8, 60s, 20, is_coupled, 1, {{3, 0, 30s, 55s}}}, 1).replays, 0);
}

TEST(HoldUps, TwoSlowNodesDontExcuseEachOtherAndAWronglyJudgedOneIsNotBlamed) {
  for (const bool is_coupled : {false, true}) {
    const ModelStep step({8, 60s, 20, is_coupled, 1, {{2, 1, 1s}, {3, 0, 9s}, {5, 0.01, 9s}}}, 1);
    EXPECT_EQ(step.replays, 1);
    EXPECT_FALSE(step.blamed.contains(NodeId{2}));
    EXPECT_LT(step.seconds, 90);
  }
}

TEST(HoldUps, AStepEndsAfterFewReplaysThoughSomeNodeIsAlwaysCrawling) {
  for (const std::uint32_t nodes : {128, 400}) {
    for (std::uint64_t seed = 0; seed < 3; ++seed) {
      sim::Random random(seed);
      Fleet fleet = drawn_fleet(nodes, random);
      fleet.spells = drawn_spells(nodes, random, [&] { return drawn(random, 0.01, 0.3); });
      const ModelStep step(fleet, seed);
      EXPECT_LE(step.replays, 8) << nodes << " nodes, seed " << seed;
      // A replay would soon meet another, so nothing can do much better than waiting them all out.
      fleet.is_watched = false;
      EXPECT_LT(step.seconds, 2 * ModelStep(fleet, seed).seconds + 60)
          << nodes << ", seed " << seed;
    }
  }
}

// Each hangs for just long enough to be given up, if the rule never learned.
TEST(HoldUps, NoSeriesOfSpellsRestartsAStepForEver) {
  Fleet fleet{.nodes = 8, .work = 20s, .launches = 20, .is_coupled = true};
  for (std::uint32_t k = 0; k < 400; ++k)
    fleet.spells.push_back({k % 8, 0, 9s * k + 2s, 9s * k + 8s});
  const ModelStep step(fleet, 1);
  EXPECT_LE(step.replays, 2);
  EXPECT_LT(step.seconds, 120);
}

class OneSlowNode : public ::testing::Test {
 protected:
  // How long the look must stay so until node 0 is given up, in a step that has just begun.
  std::optional<Duration> time_to_give_up() {
    HoldUps hold_ups;
    for (Duration spent = kMoment; spent < 1min; spent += kMoment) {
      look.at = Time(spent);
      if (hold_ups.note(look, spent, {})) return spent;
    }
    return std::nullopt;
  }

  Look look{.span = kMoment,
            .stances = {{NodeId{0}, Stance{true}}, {NodeId{1}, Stance{}}, {NodeId{2}, Stance{}}},
            .doubted = {NodeId{0}}};
};

TEST_F(OneSlowNode, IsGivenUpIfItHasWorkOrIsAwaitedOrOwesOrCannotSay) {
  EXPECT_EQ(time_to_give_up(), HoldUps::kLeastWait + kMoment);
  look.stances[NodeId{0}] = Stance{};
  EXPECT_FALSE(time_to_give_up());
  look.owing = {NodeId{0}};
  EXPECT_TRUE(time_to_give_up());
  look.owing.clear();
  look.stances[NodeId{1}] = Stance{true, 0, NodeId{0}};
  EXPECT_TRUE(time_to_give_up());
  look.stances = {{NodeId{0}, std::nullopt}};
  EXPECT_EQ(time_to_give_up(), HoldUps::kLeastWait);
}

TEST_F(OneSlowNode, IsKeptWhileAnyOtherHasSomethingElseToDoOrCannotSay) {
  for (const std::optional<Stance>& other : std::vector<std::optional<Stance>>{
           Stance{true}, Stance{true, 1, NodeId{0}}, Stance{true, 0, NodeId{2}},
           Stance{true, 0, NodeId{1}}, std::nullopt}) {
    look.stances[NodeId{1}] = other;
    EXPECT_FALSE(time_to_give_up());
  }
}

TEST_F(OneSlowNode, IsKeptIfAnotherTryWouldUseItToo) {
  look.doubted.clear();
  EXPECT_FALSE(time_to_give_up());
}

}  // namespace
}  // namespace tarn::recovery
