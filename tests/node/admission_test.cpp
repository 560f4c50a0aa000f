#include "node/admission.hpp"

#include <gmock/gmock.h>

#include <map>
#include <numeric>
#include <random>

namespace tarn::node {
namespace {

using enum ProgramClass;
using ::testing::DoubleEq;
using ::testing::Each;
using ::testing::ElementsAre;

Claim heavy(std::string_view user, ProgramClass program_class, std::uint64_t ticket = 0,
            std::uint64_t need = 0) {
  return {ProgramId{ticket}, user, {program_class, Load::kHeavy, ticket}, need};
}

std::vector<double> paces(const std::vector<Claim>& claims, std::uint64_t memory = 0) {
  std::vector<double> all;
  for (const Grant& grant : admit(claims, memory)) all.push_back(grant.pace);
  return all;
}

TEST(Admission, NeverHoldsALoneProgramOrALightLoad) {
  EXPECT_THAT(paces({heavy("ann", kBackground, 1, 5000)}, 100), ElementsAre(1));
  EXPECT_THAT(paces({heavy("", kReserved, 1, 5000), {{}, "ann", {kBackground}, 5000}}, 100),
              ElementsAre(1, 1));
}

TEST(Admission, GoesByClassAndLeavesEachAPart) {
  EXPECT_THAT(paces({heavy("ann", kNormal), heavy("bob", kNormal), heavy("", kReserved),
                     heavy("eve", kBackground)}),
              ElementsAre(DoubleEq(0.05), DoubleEq(0.05), 1, DoubleEq(0.01)));
}

TEST(Admission, GivesUsersEqualTimeHoweverManyProgramsTheyRun) {
  EXPECT_THAT(paces({heavy("ann", kNormal), heavy("ann", kNormal), heavy("bob", kNormal)}),
              ElementsAre(0.5, 0.5, 1));
}

Claim with_appetite(double appetite, Claim claim) {
  claim.appetite = appetite;
  return claim;
}

TEST(Admission, HoldsNobodyBackForProgramsThatTakeLittle) {
  for (const bool is_one_user : {false, true}) {
    std::vector claims{with_appetite(1.5, heavy("", kNormal))};
    for (const char* user : {"a", "b", "c", "d", "e"})
      claims.push_back(with_appetite(0.05, heavy(is_one_user ? "" : user, kNormal)));
    EXPECT_THAT(paces(claims), Each(1));
    claims.push_back(with_appetite(1, heavy("", kReserved)));
    const std::vector<double> all = paces(claims);
    EXPECT_NEAR(std::accumulate(all.begin(), all.end(), 0.0), 1.1, 1e-9);
  }
}

TEST(Admission, GivesNobodyLessTimeForOthersAppetitesAndKeepsUsersEqual) {
  constexpr std::array kUsers{"ann", "bob", "carol", "dan", "eve", "fay"};
  for (unsigned seed = 0; seed < 500; ++seed) {
    std::mt19937 random(seed);
    std::vector<Claim> claims;
    for (std::size_t count = 1 + random() % 20; claims.size() < count;)
      claims.push_back(heavy(kUsers[random() % kUsers.size()], kNormal, claims.size()));
    const std::vector<double> plain = paces(claims);
    for (Claim& claim : claims) claim.appetite = random() % 2 == 0 ? 1 : 0.001 * (random() % 1000);
    claims.front().appetite = 1;
    const std::vector<double> weighed = paces(claims);
    std::map<std::string_view, double> taken;
    double all_taken = 0;
    for (std::size_t k = 0; k < claims.size(); ++k) {
      ASSERT_GE(weighed[k], plain[k] - 1e-9) << "seed " << seed;
      const double count = std::clamp(3 * claims[k].appetite.value_or(1), 1.0 / 16, 1.0);
      taken[claims[k].user] += weighed[k] * count;
      all_taken += weighed[k] * count;
    }
    ASSERT_LE(all_taken, kFewestAtOnce + 1e-9) << "seed " << seed;
    for (std::size_t k = 0; k < claims.size(); ++k) {
      for (const auto& [user, time] : taken)
        ASSERT_TRUE(weighed[k] == 1 || time <= taken[claims[k].user] + 1e-9) << "seed " << seed;
    }
  }
}

TEST(Admission, LetsABriefLoadPassTheQueueForMemoryAndTakesNobodysTurn) {
  std::vector claims{heavy("a", kNormal, 1, 900), heavy("b", kNormal, 2, 900),
                     heavy("c", kNormal, 3, 900), heavy("d", kNormal, 4, 900)};
  EXPECT_THAT(paces(claims, 1000), ElementsAre(1, 1, 0, 0));
  claims.back().is_brief = true;
  EXPECT_THAT(paces(claims, 1000), ElementsAre(1, 1, 0, 1));
}

TEST(Admission, QueuesForMemoryByTicketButNotForALittle) {
  EXPECT_THAT(paces({heavy("a", kNormal, 3, 900), heavy("b", kNormal, 1, 900),
                     heavy("c", kNormal, 2, 900), heavy("d", kNormal, 4, 100)},
                    1000),
              ElementsAre(0, 1, 1, 1));
}

TEST(Admission, PutsEachUsersFirstProgramBeforeAnybodysSecond) {
  EXPECT_THAT(paces({heavy("ann", kNormal, 1, 900), heavy("ann", kNormal, 2, 900),
                     heavy("bob", kNormal, 3, 900)},
                    1000),
              ElementsAre(1, 0, 1));
}

TEST(Admission, LetsMoreWorkAtOnceOnlyWhileCoresAreFree) {
  double at_once = kFewestAtOnce;
  for (int tick = 0; tick < 20; ++tick) at_once = next_at_once(at_once, 0.1, 20);
  EXPECT_EQ(at_once, 20);
  for (int tick = 0; tick < 3; ++tick) at_once = next_at_once(at_once, 1, 20);
  EXPECT_EQ(at_once, kFewestAtOnce);
}

// Nodes differ in their memory and in what each program needs of it. A program gets on only if all
// of them let it, and then ends its turn.
TEST(Admission, StarvesNobodyOnUnlikeNodes) {
  constexpr std::array kUsers{"ann", "bob", "carol", "dan"};
  constexpr std::size_t kPrograms = 12;
  for (unsigned seed = 0; seed < 200; ++seed) {
    std::mt19937 random(seed);
    std::vector<std::vector<Claim>> nodes(5);
    std::uint64_t ticket = 0;
    while (ticket < kPrograms) {
      const Claim claim = heavy(kUsers[random() % 4], ProgramClass(random() % 3), ++ticket);
      for (auto& claims : nodes) claims.emplace_back(claim).need = random() % 1000;
    }
    std::vector<int> turns(kPrograms);
    for (int round = 0; round < 60; ++round) {
      std::vector<bool> goes(kPrograms, true);
      for (std::size_t node = 0; node < nodes.size(); ++node) {
        const std::vector<double> granted = paces(nodes[node], 300 * (node + 1));
        for (std::size_t k = 0; k < kPrograms; ++k) goes[k] = goes[k] && granted[k] > 0;
      }
      for (std::size_t k = 0; k < kPrograms; ++k) {
        if (!goes[k]) continue;
        ++turns[k];
        ++ticket;
        for (auto& claims : nodes) claims[k].demand.ticket = ticket;
      }
    }
    EXPECT_THAT(turns, ::testing::Each(::testing::Gt(0))) << "seed " << seed;
  }
}

}  // namespace
}  // namespace tarn::node
