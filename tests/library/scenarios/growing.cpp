// Arrays that are extended along their first axis.
#include <unistd.h>

#include <stdexcept>
#include <thread>

#include "scenario.hpp"

namespace tarn::scenario {
namespace {

constexpr Index kRows = 70;
constexpr Index kColumns = 150;
constexpr Index kMap = kRows * kColumns;
using Cube = Array<Index, 3>;

Cube fresh_cube(Index days) {
  return fresh<Index>("cube", Domain{days, kRows, kColumns}.growing());
}

// Each new element holds its row-major position.
Cube add_days(Index count) {
  return extend<Index, 3>("cube", count, [&](const Cube& cube, Index first) {
    forall(Domain{count, kRows, kColumns}, [=](Index t, Index y, Index x) {
      cube(first + t, y, x) = (first + t) * kMap + y * kColumns + x;
    });
  });
}

Index misplaced_in(const Cube& cube, Index from = 0) {
  const std::vector<Index> values = cube.get();
  Index wrong = 0;
  for (Index k = from * kMap; k < std::ssize(values); ++k) wrong += values[k] != k ? 1 : 0;
  return wrong;
}

TEST(Growing, KeepsTheOldPartAndAddsTheNew) {
  const Cube empty = fresh_cube(0);
  for (const Index count : {1, 0, 3, 40}) EXPECT_EQ(misplaced_in(add_days(count)), 0);
  EXPECT_THAT(describe("cube").extents, ElementsAre(44, kRows, kColumns));
  EXPECT_THAT(error_from([&] { empty.get(); }), HasSubstr("extended"));

  const Cube cube = open<Index, 3>("cube");
  forall(cube.domain(), [=](Index t, Index y, Index x) { cube(t, y, x) = cube(t, y, x) + 1; });
  EXPECT_EQ(misplaced_in(cube), 44 * kMap);
}

TEST(Growing, ALineGrowsByWholeBlocks) {
  fresh<int>("line", Domain{0}.distributed(Distribution::block, {100}));
  const auto mark = [](const Array<int, 1>& line, Index first) { line(first) = 1; };
  for (int time = 0; time < 12; ++time) extend<int, 1>("line", 100, mark);
  const auto line = extend<int, 1>("line", 50, mark);
  EXPECT_EQ(std::ranges::count(line.get(), 1), 13);
  EXPECT_THAT(error_from([&] { extend<int, 1>("line", 1, mark); }), HasSubstr("not made to grow"));
}

TEST(Growing, WhatCannotBeExtendedSaysWhy) {
  fresh_cube(1);
  EXPECT_THAT(error_from([] { add_days(-1); }), HasSubstr("not a number of indices"));
  EXPECT_THAT(error_from([] { add_days(Index{1} << 42); }), HasSubstr("too large"));
  EXPECT_THAT(error_from([] { step([] { add_days(1); }); }), HasSubstr("inside a step"));
  fresh<Index>("cube", Domain{4, kRows, kColumns}.distributed(Distribution::cyclic));
  EXPECT_THAT(error_from([] { add_days(1); }), HasSubstr("not made to grow"));
}

TEST(Growing, AFunctionThatThrowsChangesNothing) {
  fresh_cube(0);
  const Cube before = add_days(2);
  const auto fail = [](const Cube& cube, Index first) {
    cube(first, 0, 0) = 7;
    in_programs(1, [](int) { EXPECT_EQ(describe("cube").extents[0], 2); });
    throw std::runtime_error("no data today");
  };
  EXPECT_THROW((extend<Index, 3>("cube", 1, fail)), std::runtime_error);
  EXPECT_EQ(describe("cube").extents[0], 2);
  EXPECT_EQ(misplaced_in(before), 0);
  EXPECT_EQ((+extend<Index, 3>("cube", 1, [](const Cube&, Index) {})(2, 0, 0)), 0);
}

TEST(Growing, AnOldHandleElsewhereCannotHarmTheNewPart) {
  const Cube old = fresh_cube(3);
  in_programs(1, [](int) { add_days(2); });
  forall(old.domain(), [=](Index t, Index y, Index x) { old(t, y, x) = -1; });
  step([&] { EXPECT_EQ((open<Index, 3>("cube").domain().extent(0)), 3); });
  const Cube cube = open<Index, 3>("cube");
  EXPECT_EQ(cube.domain().extent(0), 5);
  EXPECT_EQ(misplaced_in(cube, 3), 0);
  EXPECT_EQ(misplaced_in(cube), 3 * kMap);
}

TEST(Growing, OneThatIsOvertakenSavesNothing) {
  fresh_cube(0);
  const auto slow = [](const Cube& cube, Index first) {
    cube(first, 0, 0) = cube(first + 1, 0, 0) = -1;
    in_programs(1, [](int) { add_days(1); });
  };
  EXPECT_THROW((extend<Index, 3>("cube", 2, slow)), Conflict);
  const Cube cube = extend<Index, 3>("cube", 1, [](const Cube&, Index) {});
  EXPECT_THAT(describe("cube").extents, ElementsAre(2, kRows, kColumns));
  EXPECT_EQ(+cube(0, 0, 0), 0);
  EXPECT_EQ(+cube(1, 0, 0), 0);
}

TEST(Growing, RivalsGetNoErrorButConflict) {
  fresh<int>("line", Domain{0}.growing());
  in_programs(4, [](int rival) {
    const auto mark = [=](const Array<int, 1>& line, Index first) { line(first) += rival + 1; };
    int added = 0;
    for (int attempt = 0; attempt < 200; ++attempt) {
      try {
        extend<int, 1>("line", 1, mark);
        ++added;
      } catch (const Conflict&) {
        usleep(mix(attempt, rival) % 20'000);
      }
    }
    EXPECT_EQ(std::ranges::count(open<int, 1>("line").get(), rival + 1), added);
  });
  const std::vector<int> values = open<int, 1>("line").get();
  EXPECT_FALSE(values.empty());
  EXPECT_EQ(std::ranges::count(values, 0), 0);
}

TEST(Growing, ARenameOrAnEditDuringTheFunctionDoesNotMatter) {
  fresh_cube(0);
  remove("moved");
  const auto days = fresh<int>("days", Domain{1});
  const Cube cube = extend<Index, 3>("cube", 1, [&](const Cube& longer, Index first) {
    longer(first, 0, 0) = 7;
    days(0) += 1;
    in_programs(1, [](int) {
      set_attributes("cube", {{"units", "K"}});
      rename("cube", "moved");
    });
  });
  EXPECT_EQ(+cube(0, 0, 0), 7);
  EXPECT_EQ(+days(0), 1);
  EXPECT_EQ(describe("moved").extents[0], 1);
  EXPECT_EQ(describe("moved").attributes.at("units"), "K");
}

TEST(Growing, OneThatIsOvertakenWritesNoOtherArray) {
  fresh_cube(0);
  const auto days = fresh<int>("days", Domain{1});
  const auto slow = [&](const Cube&, Index) {
    days(0) += 1;
    in_programs(1, [](int) { add_days(1); });
  };
  EXPECT_THROW((extend<Index, 3>("cube", 1, slow)), Conflict);
  EXPECT_EQ(+days(0), 0);
}

TEST(Growing, ARivalThatFailsStopsNobody) {
  fresh_cube(0);
  extend<Index, 3>("cube", 1, [](const Cube&, Index) {
    in_programs(1, [](int) {
      const auto fail = [](const Cube&, Index) { throw std::runtime_error("no data today"); };
      EXPECT_THROW((extend<Index, 3>("cube", 1, fail)), std::runtime_error);
    });
  });
  EXPECT_EQ(describe("cube").extents[0], 1);
}

TEST(Growing, OtherThreadsDoNotSeeTheLongerArrayUntilItIsSaved) {
  const Cube before = fresh_cube(2);
  const Cube after = extend<Index, 3>("cube", 1, [&](const Cube& longer, Index first) {
    std::jthread([&] {
      EXPECT_EQ((open<Index, 3>("cube").domain().extent(0)), 2);
      before(0, 0, 0) = 5;
      EXPECT_THROW(longer(first, 1, 1) = 5, Error);
    }).join();
    longer(first, 0, 0) = 7;
  });
  EXPECT_EQ(+after(0, 0, 0), 5);
  EXPECT_EQ(+after(2, 0, 0), 7);
  EXPECT_EQ(+after(2, 1, 1), 0);
}

TEST(Growing, ADoubtWithinTheFunctionIsNotTheExtensions) {
  fresh_cube(0);
  try {
    extend<Index, 3>("cube", 1, [](const Cube&, Index) { throw OutcomeUnknown("lost", "other"); });
    ADD_FAILURE();
  } catch (const Error& error) {
    EXPECT_EQ(dynamic_cast<const OutcomeUnknown*>(&error), nullptr);
  }
}

TEST(Growing, TheLibrarysNamesAreRefused) {
  fresh_cube(0);
  for (const char* name : {".pending/run", ".pending/leased/0123456789abcdef01234567",
                           ".coordinates/0123456789abcdef01234567"}) {
    EXPECT_THAT(error_from([&] { create<int>(name, Domain{1}); }), HasSubstr("Tarn's own"));
    EXPECT_THAT(error_from([&] { rename("cube", name); }), HasSubstr("Tarn's own"));
  }
}

}  // namespace
}  // namespace tarn::scenario
