// Drawn iterations assign lines and single elements. However those reach the blocks, each iteration
// reads what it has written, and the blocks end as they would after a serial loop.
#include "worker/workspace/own_runs.hpp"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "worker/workspace/outbox.hpp"

namespace tarn::workspace {
namespace {

class DrawnRuns {
 public:
  explicit DrawnRuns(int seed) : random_(seed), array_(draw_array()) {}

  void check() {
    for (Index iteration = 0, count = 1 + below(200); iteration < count; ++iteration) {
      if (iteration == 0 || below(8) == 0) draw_pattern();
      run_iteration(iteration);
      if (below(16) == 0) deliver(senders_.at(below(3)));
    }
    for (Outbox& sender : senders_) deliver(sender);
    std::size_t changed = 0;
    for (auto& [block, writes] : homes_) changed += check_block(block, writes);
    EXPECT_EQ(changed, expected_.size());
  }

 private:
  struct Stroke {
    Line line;
    Index step;
    bool is_whole;
  };

  Index below(Index limit) { return static_cast<Index>(random_() % limit); }

  OpenArray draw_array() {
    detail::AnyDomain domain{static_cast<int>(1 + below(4)), static_cast<Distribution>(below(3))};
    for (int a = 0; a < kMaxRank; ++a) {
      domain.extents[a] = a < kMaxRank - domain.rank ? 1 : 1 + below(40 / domain.rank);
      domain.block[a] = 1 + below(domain.extents[a]);
    }
    return OpenArray({.slot = 1,
                      .type = static_cast<ElementType>(2 * below(4)),
                      .layout = *layout::plan(domain, 3, 1)});
  }

  // Iterations repeat it one element further on, as they do with columns.
  void draw_pattern() {
    pattern_.resize(below(4) == 0 ? 1 + below(12) : 1);
    for (Stroke& stroke : pattern_) {
      stroke = {{.axis = static_cast<int>(below(4)), .count = 1 + below(40)},
                below(3) == 0 ? -1 : 1,
                below(4) == 0};
      for (int a = 0; a < kMaxRank; ++a)
        stroke.line.first[a] = below(2) * below(array_.spec.layout.extents[a]);
    }
    sender_ = below(3);
  }

  // Never zero, which the blocks begin with.
  Bits draw_value() { return random_() >> (64 - 8 * array_.element_size) | 1; }

  void draw_stroke(const Stroke& stroke, std::map<Point4, Bits>& own) {
    Line line = stroke.line;
    std::vector<std::byte> values(line.count * array_.element_size);
    Point4 index = line.first;
    for (line.count = 0; line.count < stroke.line.count && array_.layout.contains(index);
         index[line.axis] += stroke.is_whole ? 1 : stroke.step) {
      const Bits value = own[index] = draw_value();
      array_.store(values.data(), line.count++, value);
      if (!stroke.is_whole && !runs_.extend(index, value)) runs_.assign(index, value);
    }
    if (stroke.is_whole) return runs_.assign(line, values.data());
    EXPECT_TRUE(array_.layout.contains(index) || !runs_.extend(index, 0));
  }

  void run_iteration(Index iteration) {
    std::map<Point4, Bits> own;
    runs_.begin(array_);
    for (Stroke& stroke : pattern_) {
      draw_stroke(stroke, own);
      stroke.line.first[3] = (stroke.line.first[3] + 1) % array_.spec.layout.extents[3];
    }
    for (int look = 0; look < 20; ++look) {
      const Point4 index = detail::Lattice{.count = array_.spec.layout.extents}.at(below(1 << 20));
      if (!runs_.can_find(index)) continue;
      const std::byte* found = runs_.find(index);
      ASSERT_EQ(found != nullptr ? array_.load(found, 0) : 0, own.contains(index) ? own[index] : 0);
    }
    Outbox& sender = senders_.at(sender_);
    if (below(40) == 0) {
      for (const auto& [index, value] : own)
        sender.add(array_, {1, array_.layout.place_of(index), value}, iteration);
    } else {
      runs_.drain([&](const Line& line, const std::byte* values) {
        sender.add(array_, line, values, iteration);
      });
    }
    for (const auto& [index, value] : own) expected_[index] = value;
  }

  void deliver(Outbox& sender) {
    for (const BlockWrites& sent : sender.take()) {
      BlockWrites batch = wire::decode<BlockWrites>(wire::encode_flat(sent)).value();
      ASSERT_TRUE(batch.fit(array_));
      homes_.try_emplace(batch.block, array_, batch.block, pager_)
          .first->second.add(std::move(batch.assignments), {});
    }
  }

  std::size_t check_block(BlockNumber block, WriteSet& writes) {
    const bool is_covered = writes.surely_covers_block();
    Buffer old = zero_block(array_.shape.bytes());
    const Edit edit = *writes.resolve([](std::uint32_t) { return Bits{0}; }, [&] { return old; });
    const Buffer values =
        with_overlay(array_, edit.whole.empty() ? old : *edit.whole.hold(), edit.overlay);
    const detail::Lattice indices = array_.layout.indices_of(block);
    Index changed = 0;
    for (Index k = 0; k < indices.size(); ++k) {
      const auto found = expected_.find(indices.at(k));
      changed += found != expected_.end() ? 1 : 0;
      EXPECT_EQ(array_.load(values.data(), array_.layout.place_of(indices.at(k)).offset),
                found != expected_.end() ? found->second : 0);
    }
    EXPECT_EQ(is_covered, changed == indices.size());
    return changed;
  }

  std::mt19937_64 random_;
  const OpenArray array_;
  Pager pager_{{}};
  OwnRuns runs_;
  std::vector<Stroke> pattern_;
  std::array<Outbox, 3> senders_;
  Index sender_ = 0;
  std::map<BlockNumber, WriteSet> homes_;
  std::map<Point4, Bits> expected_;
};

TEST(OwnRuns, GiveWhatASerialLoopWould) {
  for (int seed = 0; seed < 1500 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    DrawnRuns(seed).check();
  }
}

TEST(Assignments, FitOnlyIfTheirSheetsDo) {
  const OpenArray array({.slot = 1, .layout = *layout::plan(Domain{256}.erased(), 1, 1)});
  const auto fits = [&](const Sheet& sheet, std::size_t values) {
    return Assignments{.sheets = {sheet}, .sheet_values = std::vector<std::byte>(8 * values)}.fit(
        array);
  };
  EXPECT_TRUE(fits({14, 16, 16, 2, 0}, 32));
  EXPECT_FALSE(fits({14, 16, 16, 2, 0}, 31));
  EXPECT_FALSE(fits({15, 16, 16, 2, 0}, 32));
  EXPECT_FALSE(fits({0, 1, 0, 1, 0}, 0));
  EXPECT_FALSE(fits({0, 1, 1, 1, -1}, 1));
}

}  // namespace
}  // namespace tarn::workspace
