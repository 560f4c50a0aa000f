// One of the cluster's seven nodes is down, and calls are always shipped.
#include <unistd.h>

#include <csignal>
#include <future>
#include <map>

#include "scenario.hpp"

namespace tarn::scenario {
namespace {

// Each home has too many blocks for their list to travel with the commit.
TEST(LostNode, LeavesEqualWorkToTheOthers) {
  constexpr Index kBlock = 4;
  constexpr Index kBlocks = 14 * 1024;
  const auto homes = fresh<Index>("homes", spread(kBlocks * kBlock, kBlock));
  std::map<Index, Index> elements;
  // A busy machine may make the program pass over a further node for a while.
  const auto is_even = [&] {
    forall(homes.domain(), [=](Index i) { homes(i) = on(homes(i), [] { return getpid(); }); });
    elements.clear();
    for (const Index worker : homes.get()) ++elements[worker];
    EXPECT_FALSE(elements.contains(0));
    return std::ranges::all_of(
        elements, [](const auto& entry) { return entry.second * 6 < kBlocks * kBlock * 11 / 10; });
  };
  EXPECT_TRUE(testing::eventually(is_even)) << ::testing::PrintToString(elements);
}

// Node 4 shares no group with the lost one, and has slices of its neighbours' groups.
TEST(LostNode, AndASecondThatFallsSilentInALoopChangeNoAnswer) {
  constexpr Index kSize = 14 * 64;
  const auto a = fresh<Index>("a", spread(kSize, 4));
  forall(a.domain(), [=](Index i) { a(i) = i; });
  const pid_t second = std::stoi(testing::read_text(
      std::filesystem::path(std::getenv("TARN_CLUSTER")).replace_filename("node-4.pid")));
  std::promise<void> has_begun;
  std::future<Index> total = std::async(std::launch::async, [&] {
    Index found = 0;
    step([&] {
      EXPECT_EQ(reduce(a.domain(), max, [=](Index i) { return Index{a(i)}; }), kSize - 1);
      has_begun.set_value();
      found = reduce(a.domain(), sum, [=](Index i) {
        usleep(5000);
        return Index{a(i)};
      });
      forall(a.domain(), [=](Index i) { a(kSize - 1 - i) += i; });
    });
    return found;
  });
  has_begun.get_future().wait();
  usleep(100'000);
  ASSERT_EQ(kill(second, SIGSTOP), 0);
  EXPECT_EQ(total.get(), kSize * (kSize - 1) / 2);
  EXPECT_THAT(a.get(), Each(kSize - 1));
  ASSERT_EQ(kill(second, SIGCONT), 0);
}

}  // namespace
}  // namespace tarn::scenario
