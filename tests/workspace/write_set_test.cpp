// However a launch's writes are batched and ordered on their way to a block, they change it alike.
#include "worker/workspace/write_set.hpp"

#include <gtest/gtest.h>

#include <cmath>
#include <limits>
#include <random>

#include "caller/loops/sums.hpp"
#include "worker/workspace/outbox.hpp"
#include "worker/workspace/own_terms.hpp"

namespace tarn::workspace {
namespace {

using detail::to_bits;

constexpr std::uint32_t kElements = 256;
constexpr double kLargest = std::numeric_limits<double>::max();
constexpr std::array kSpecial{0.0, -0.0, HUGE_VAL, -HUGE_VAL, kLargest, -kLargest, 0x1p-1074, 1.0};

OpenArray one_block(ElementType type) {
  const detail::AnyDomain domain{1, Distribution::block, {1, 1, 1, kElements}};
  return OpenArray({.slot = 1, .type = type, .layout = *layout::plan(domain, 1, 1)});
}

// Some rounds have only zeros, whose signs would otherwise be lost.
Bits random_term(std::mt19937_64& random, int round) {
  if (round % 3 == 0) return to_bits(random() % 16 == 0 ? 0.0 : -0.0);
  if (round % 3 == 1 && random() % 8 == 0) return to_bits(kSpecial.at(random() % kSpecial.size()));
  return to_bits(std::ldexp(static_cast<double>(static_cast<std::int64_t>(random())),
                            static_cast<int>(random() % 300) - 200));
}

Pager& pager() {
  static Pager unlimited({});
  return unlimited;
}

void add(WriteSet& writes, BlockWrites given) {
  writes.add(std::move(given.assignments), std::move(given.increments));
  EXPECT_TRUE(!given.box || writes.draft()->put(*given.box).ok());
}

void pack(WriteSet& writes) {
  const Buffer bytes = flatten(writes.pack());
  const Pager::Fresh fresh = pager().allocate(bytes.size());
  std::ranges::copy(bytes.bytes(), fresh.memory.data());
  writes.add({fresh.page, 0, bytes.size()});
  EXPECT_EQ(writes.listed_bytes(), 0);
}

Edit resolved(const OpenArray& array, WriteSet& writes, const Buffer& old) {
  return *writes.resolve([&](std::uint32_t offset) { return array.load(old.data(), offset); },
                         [&] { return old; });
}

void check_random_writes(const OpenArray& array, int round) {
  std::mt19937_64 random(round);
  std::vector<Bits> winners(kElements);
  for (Bits& value : winners) value = random_term(random, round);
  const Buffer old = Buffer::copy_of(std::as_bytes(std::span(winners)));

  std::vector<std::vector<Bits>> terms(kElements);
  std::array<Outbox, 3> senders;
  const Index iterations = Index{1} << (round % 14);
  for (Index iteration = 0; iteration < iterations; ++iteration) {
    const Place place{0, static_cast<std::uint32_t>(random() % (round % 5 == 0 ? 3 : kElements))};
    OwnWrites own;
    if (random() % 4 == 0) own.assign(1, place, winners[place.offset] = random_term(random, round));
    for (auto left = random() % 4; left > 0; --left)
      own.add(array, place, terms[place.offset].emplace_back(random_term(random, round)));
    for (const auto& entry : own.entries()) senders.at(random() % 3).add(array, entry, iteration);
  }

  WriteSet writes(array, 0, pager());
  for (Outbox& sender : senders) {
    for (BlockWrites& batch : sender.take()) add(writes, std::move(batch));
    if (random() % 3 == 0) pack(writes);
  }
  const Edit edit = resolved(array, writes, old);
  const Buffer block =
      with_overlay(array, edit.whole.empty() ? old : *edit.whole.hold(), edit.overlay);
  for (std::uint32_t offset = 0; offset < kElements; ++offset)
    ASSERT_EQ(array.load(block.data(), offset),
              add_terms(array.spec.type, winners[offset], terms[offset]))
        << "at " << offset << " in round " << round;
}

TEST(WriteSet, GivesTheLastAssignmentPlusEveryIncrement) {
  for (const ElementType type : {ElementType::float64, ElementType::int64})
    for (int round = 0; round < 420; ++round) check_random_writes(one_block(type), round);
}

TEST(WriteSet, UsesOldContentsOnlyIfItMust) {
  const OpenArray array = one_block(ElementType::int64);
  const auto uses_old = [&](BlockWrites given) {
    WriteSet writes(array, 0, pager());
    add(writes, std::move(given));
    return resolved(array, writes, zero_block(array.shape.bytes())).uses_old;
  };
  const auto box_of = [](Index count) {
    return BoxWrite{{}, {1, 1, 1, count}, zero_block(count * 8)};
  };
  EXPECT_FALSE(uses_old({.assignments = {{7}, {1}, {0}}}));
  EXPECT_FALSE(uses_old({.assignments = {{7}, {1}, {0}}, .increments = {{7}, {1}}}));
  EXPECT_TRUE(uses_old({.assignments = {{7}, {1}, {0}}, .increments = {{8}, {1}}}));
  EXPECT_TRUE(uses_old({.box = box_of(kElements - 1)}));
  EXPECT_FALSE(uses_old({.increments = {{8}, {1}}, .box = box_of(kElements)}));
}

TEST(WriteSet, IsGivenOnlyWritesThatFit) {
  const OpenArray array = one_block(ElementType::int8);
  EXPECT_TRUE((BlockWrites{.assignments = {{kElements - 1}, {1}, {0}}}.fit(array)));
  EXPECT_FALSE((BlockWrites{.assignments = {{kElements}, {1}, {0}}}.fit(array)));
  EXPECT_FALSE((BlockWrites{.increments = {{1, 2, 3}, {1, 1}}}.fit(array)));
  EXPECT_FALSE((BlockWrites{.increments = {{1, 2}, {}}}.fit(array)));
  EXPECT_TRUE((BlockWrites{.increments = {{1, 2}, {1}}}.fit(array)));  // One term for all.
  EXPECT_FALSE((BlockWrites{.block = 1}.fit(array)));
  EXPECT_FALSE(
      (BlockWrites{.box = BoxWrite{{0, 0, 0, 250}, {1, 1, 1, 7}, zero_block(7)}}.fit(array)));
}

TEST(Increments, CanStandForAnySumThatWasRoundedInTurn) {
  constexpr ElementType kType = ElementType::float64;
  for (const double before : kSpecial) {
    for (const double first : kSpecial) {
      for (const double second : kSpecial) {
        const std::array<loops::TermInTurn, 2> terms{{{to_bits(first)}, {to_bits(second)}}};
        const Bits after = loops::add_in_turn(kType, to_bits(before), terms);
        const double expected = before + first + second;
        EXPECT_TRUE(std::isnan(expected) ? std::isnan(detail::from_bits<double>(after))
                                         : after == to_bits(expected));
        TermList list;
        loops::add_difference(kType, to_bits(before), after, 0, list);
        EXPECT_EQ(add_terms(kType, to_bits(before), list.terms), after);
      }
    }
  }
}

// A term that nearly ties in a float's rounding, or any other.
Bits own_term(std::mt19937_64& random, int round) {
  if (round % 4 != 1) return random() % 50 == 0 ? ~Bits{0} : random_term(random, round);
  return to_bits((random() % 2 == 0 ? 0x1p-24 : -0x1p-25) *
                 (1 + 0x1p-50 * (random() % 3) - 0x1p-50));
}

TEST(WriteSet, AddsOwnTermsAsItDoesListedOnes) {
  for (int round = 0; round < 600; ++round) {
    std::mt19937_64 random(round);
    const ElementType type = std::array{ElementType::float64, ElementType::float32,
                                        ElementType::int16, ElementType::uint64}
                                 .at(random() % 4);
    const OpenArray array = one_block(type);
    const MutableBuffer values(array.shape.bytes());
    for (std::uint32_t offset = 0; offset < kElements; ++offset) {
      const double value = round % 4 == 1 ? 1 + 0x1p-23 * (offset % 3)
                                          : detail::from_bits<double>(random_term(random, round));
      array.store(
          values.data(), offset,
          type == ElementType::float32 ? to_bits(static_cast<float>(value)) : to_bits(value));
    }
    const Buffer old = values.freeze();

    WriteSet listed(array, 0, pager()), dense(array, 0, pager());
    {
      const DenseWrites terms = *dense.own_terms()->open();
      const std::uint64_t rarity = std::array{1, 2, 40}.at(random() % 3);
      const bool has_others = random() % 2 == 0, has_assignments = random() % 3 == 0;
      for (std::uint32_t offset = 0; offset < kElements; ++offset) {
        const Bits term = own_term(random, round);
        const Bits other = term_of(type_of_terms(type), own_term(random, round));
        for (WriteSet* writes : {&listed, &dense}) {
          if (has_others && offset % 37 == 0) writes->add({}, {{offset}, {other}});
          if (has_assignments && offset % 74 == 0) writes->add({{offset}, {offset}, {5}}, {});
        }
        if (random() % rarity != 0) continue;
        listed.add({}, {{offset}, {term_of(type_of_terms(type), term)}});
        std::memcpy(terms.values() + offset * sizeof term, &term, sizeof term);
        terms.marks()[offset] = detail::Mark::kWritten;
      }
    }
    const auto contents = [&](WriteSet& writes) {
      const Edit edit = resolved(array, writes, old);
      const Buffer block =
          edit.whole.empty() ? with_overlay(array, old, edit.overlay) : *edit.whole.hold();
      return std::vector(block.data(), block.data() + block.size());
    };
    ASSERT_EQ(contents(dense), contents(listed)) << round;
  }
}

}  // namespace
}  // namespace tarn::workspace
