// Naming arrays, and using their elements outside loops.
#include <sys/wait.h>
#include <unistd.h>

#include <set>
#include <thread>

#include "scenario.hpp"

const pid_t kFirstProcess = getpid();

// To LeakSanitizer, a forked child has leaked all that its parent's other threads held.
extern "C" int __lsan_is_turned_off() { return getpid() != kFirstProcess; }

namespace tarn::scenario {
namespace {

TEST(Arrays, OutliveTheProgramThatMadeThem) {
  tarn::remove("kept");
  in_programs(1, [](int) { create<float>("kept", Domain{3, 4}, {{"units", "K"}})(2, 3) = 1.5F; });
  EXPECT_EQ(float(open<float, 2>("kept")(2, 3)), 1.5F);
  const Description description = describe("kept");
  EXPECT_THAT(description.extents, ElementsAre(3, 4));
  EXPECT_EQ(description.attributes.at("units"), "K");
}

TEST(Arrays, AreListedRenamedAndRemoved) {
  const auto a = fresh<int>("folder/b", Domain{1});
  fresh<int>("folder/c", Domain{1});
  rename("folder/b", std::string("folder/a"));
  a(0) = 3;
  EXPECT_EQ(int(open<int, 1>("folder/a")(0)), 3);
  EXPECT_THAT(list("folder/"), ElementsAre(::testing::Field(&Description::name, "folder/a"),
                                           ::testing::Field(&Description::name, "folder/c")));
  EXPECT_TRUE(tarn::remove("folder/a"));
  EXPECT_FALSE(tarn::remove("folder/a"));
  EXPECT_EQ(int(create<int>("folder/a", Domain{1})(0)), 0);
  EXPECT_THAT(error_from([&] { a(0) = 1; }), HasSubstr("removed"));
  tarn::remove("folder/a");
}

TEST(Arrays, ThatAnotherProgramRemovedSpoilOnlyTheirOwnUses) {
  const auto gone = fresh<int>("gone", spread(100));
  const auto kept = fresh<int>("kept", spread(100));
  in_programs(1, [](int) { tarn::remove("gone"); });
  EXPECT_THAT(error_from([&] { gone(0) = 1; }), HasSubstr("removed"));
  forall(kept.domain(), [=](Index i) { kept(i) = 1; });
  EXPECT_THAT(kept.get(), Each(1));
  EXPECT_THAT(error_from([&] { forall(gone.domain(), [=](Index i) { gone(i) = 1; }); }),
              HasSubstr("removed"));
  EXPECT_THAT(error_from([&] { gone.get(); }), HasSubstr("removed"));
}

TEST(Arrays, RefuseWrongNamesTypesAndRanks) {
  fresh<double>("taken", Domain{2, 2})(0, 0) = 5;
  EXPECT_THAT(error_from([] { open<double, 1>("missing"); }),
              AllOf(HasSubstr("\"missing\""), HasSubstr("no array")));
  EXPECT_THAT(error_from([] { open<float, 2>("taken"); }), HasSubstr("it holds float64"));
  EXPECT_THAT(error_from([] { open<double, 3>("taken"); }), HasSubstr("has rank 2"));
  EXPECT_THAT(error_from([] { create<int>("taken", Domain{1}); }), HasSubstr("already"));
  EXPECT_THAT(error_from([] { create<int>("", Domain{1}); }), HasSubstr("name"));
  EXPECT_EQ(double(open<double, 2>("taken")(0, 0)), 5);
}

TEST(Arrays, RefuseImpossibleShapes) {
  const auto creating = [](auto domain) { return error_from([&] { create<int>("bad", domain); }); };
  constexpr Index kHuge = Index{1} << 32;
  EXPECT_THAT(creating(Domain{kHuge, kHuge}), HasSubstr("too large"));
  EXPECT_THAT(creating(Domain{INT64_MAX}), HasSubstr("too large"));
  EXPECT_THAT(creating(Domain{0, kHuge, kHuge, kHuge}), HasSubstr("too large"));
  EXPECT_THAT(creating(Domain{3, -1}), HasSubstr("negative"));
  EXPECT_THAT(creating(spread(100, -4)), HasSubstr("block shape"));
  EXPECT_THAT(creating(spread(100, kHuge)), HasSubstr("block shape"));
  EXPECT_THAT(creating(spread(kHuge, 1)), HasSubstr("larger blocks"));
  EXPECT_THAT(error_from([] {
                forall(Domain{kHuge, kHuge}, [](Index, Index) {});
              }),
              HasSubstr("too large"));
  EXPECT_TRUE(list("bad").empty());
}

TEST(Arrays, RefuseBoxesThatDoNotFit) {
  const auto a = fresh<int>("a", Domain{4, 5});
  EXPECT_THAT(error_from([&] { a.get({{3, 0}, {2, 5}}); }), HasSubstr("out of bounds"));
  EXPECT_THAT(error_from([&] { a.get({{0, 0}, {-1, 5}}); }), HasSubstr("out of bounds"));
  EXPECT_THAT(error_from([&] { a.get({{1, 1}, {INT64_MAX, 1}}); }), HasSubstr("out of bounds"));
  EXPECT_THAT(error_from([&] { a.put(std::vector(19, 1)); }),
              HasSubstr("19 values for a box of 20"));
  EXPECT_THAT(a.get(), Each(0));
}

TEST(Arrays, KeepTheDomainThatTheyWereGiven) {
  const Domain grid{700, 900};
  const auto a = fresh<int>("a", grid);
  EXPECT_EQ(a.domain().extents(), grid.extents());
  std::set<int> owners;
  for (Index y = 0; y < 700; y += 100) {
    for (Index x = 0; x < 900; x += 100) {
      EXPECT_EQ(a.domain().owner(y, x), grid.owner(y, x));
      owners.insert(grid.owner(y, x));
    }
  }
  EXPECT_GT(owners.size(), 1);
  EXPECT_THAT(error_from([&] { grid.owner(700, 0); }), HasSubstr("outside"));
}

TEST(Arrays, OfThirtyTerabytesTakeScatteredWritesAndReads) {
  constexpr Index kDays = 3653, kRows = 25'000, kColumns = 41'100;
  const auto a = fresh<double>("vast", Domain{kDays, kRows, kColumns});
  const auto place = [](Index k) {
    return Point<3>{k % kDays, k * 7919 % kRows, k * k % kColumns};
  };
  forall(spread(3000), [=](Index k) { a[place(k)] = static_cast<double>(k); });
  forall(spread(3000), [=](Index k) { a[place(k)] += 1; });
  a(kDays - 1, kRows - 1, kColumns - 1) = 7;
  EXPECT_EQ(
      reduce(spread(3000), sum, [=](Index k) { return a[place(k)] - static_cast<double>(k); }),
      3000);
  EXPECT_THAT(a.get({{kDays - 1, kRows - 1, kColumns - 2}, {1, 1, 2}}), ElementsAre(0, 7));
  EXPECT_THAT(error_from([&] { a.get(); }), HasSubstr("smaller boxes"));
  tarn::remove("vast");
}

TEST(Elements, BehaveLikeAtomics) {
  const auto a = fresh<std::int16_t>("a", Domain{2});
  a(0) = 32767;
  EXPECT_EQ(a(0).fetch_add(1), 32767);
  std::int16_t expected = 5;
  EXPECT_FALSE(a(0).compare_exchange(expected, 9));
  EXPECT_EQ(expected, -32768);
  EXPECT_TRUE(a(0).compare_exchange(expected, 9));
  a(1) = a(0);
  a(1) *= -2;
  EXPECT_THAT(a.get(), ElementsAre(9, -18));
}

TEST(Elements, OutOfBoundsAreRefused) {
  const auto a = fresh<int>("a", Domain{4, 5});
  EXPECT_THAT(error_from([&] { a(0, 5) = 1; }),
              HasSubstr("index (0, 5) is out of bounds for \"a\", whose extents are (4, 5)"));
  EXPECT_THAT(error_from([&] { a(0, 0) = a(-1, 0); }), HasSubstr("out of bounds"));
  EXPECT_THAT(error_from([&] { on(a(4, 0), [] {}); }), HasSubstr("out of bounds"));
  EXPECT_THAT(a.get(), Each(0));
}

TEST(Elements, GiveEachThreadItsOwnTicket) {
  const auto a = fresh<int>("a", Domain{1});
  std::vector<int> holders(200);
  in_threads(8, [&](int) {
    for (int round = 0; round < 25; ++round) ++holders.at(a(0).fetch_add(1));
  });
  EXPECT_THAT(holders, Each(1));
}

TEST(Elements, AreRefusedInAForkedChild) {
  const auto a = fresh<int>("a", Domain{1});
  std::fflush(nullptr);
  const pid_t child = fork();
  if (child == 0) std::exit(error_from([&] { a(0) = 1; }).find("fork") == std::string::npos);
  int status = -1;
  waitpid(child, &status, 0);
  EXPECT_EQ(status, 0);
  EXPECT_EQ(int(a(0)), 0);
}

// This runs after the first program, in the same folder and with no TARN_CLUSTER.
TEST(OwnCluster, KeepsItsArraysAndServesAProgramThatIdles) {
  const auto heat = open<double, 2>("first/heat");
  for (const double expected : {1.5, 2.5}) {
    EXPECT_EQ(on(heat(3, 4), [=] { return heat(3, 4); }), expected);
    step([&] {
      forall(heat.domain(), [=](Index y, Index x) { heat(y, x) += 0.5; });
      if (expected == 2.5) std::this_thread::sleep_for(std::chrono::seconds(5));
      heat(3, 4) += 0.5;
    });
    if (expected == 1.5) std::this_thread::sleep_for(std::chrono::seconds(8));
  }
  EXPECT_EQ(double(heat(3, 4)), 3.5);
}

}  // namespace
}  // namespace tarn::scenario
