#include <array>
#include <random>

#include "blocks/state_fixture.hpp"
#include "store/blobs/protocol.hpp"
#include "store/blocks/elements.hpp"

namespace tarn::blocks {
namespace {

using History = StateTest;

TEST_F(History, AFoldKeepsTheStampAndLaterWrites) {
  for (std::uint32_t offset = 0; offset < kFoldAfter; ++offset) {
    EXPECT_TRUE(state.versions().to_fold(1, 100).empty());
    succeed(put(call(offset + 1), 0, 10, offset));
  }
  EXPECT_EQ(state.versions().to_fold(1, 100).size(), 1U);
  const Fold fold{kArray, 0, std::nullopt, state.applied(), {call(1, 9)}};
  succeed(put(call(20), 0, 11));
  const LogIndex changed = state.applied();
  succeed(fold);
  succeed(Fold{kArray, 0, std::nullopt, changed, {call(2, 9)}});

  const Version version = state.versions().current({kArray, 0});
  EXPECT_EQ(version.blob, fold.folded);
  EXPECT_EQ(version.stamp, call(20));
  EXPECT_EQ(version.patch.copy().values, std::vector<Bits>{11});
  EXPECT_EQ(state.versions().last_changed(kArray), changed);
  EXPECT_TRUE(state.versions().to_fold(1, 100).empty());
  EXPECT_EQ(state.versions().to_fold(1, 0).size(), 1U);
}

TEST_F(History, OwnSessionsExcuseNoOtherWriteInAnyDrawnOrder) {
  std::mt19937 draw(1);
  const std::array<std::uint64_t, 2> own{1, 2};
  std::vector<LogIndex> indices{0};
  LogIndex last_by_another = 0;
  LogIndex known_since = 0;
  for (std::uint64_t sequence = 1; sequence < 400; ++sequence) {
    const bool is_own = draw() % 4 != 0;
    succeed(put(call(sequence, is_own ? own[draw() % 2] : 3 + draw() % 100), draw() % 3, sequence));
    indices.push_back(state.applied());
    if (!is_own) last_by_another = state.applied();
    if (sequence % 190 == 0) {
      restart();
      known_since = state.applied();
    }
    for (const LogIndex since : indices) {
      Claim whole = claim(since, 0);
      whole.blocks[kArray].add(0, 3);
      ASSERT_EQ(state.validate(whole, own).ok(), since >= std::max(last_by_another, known_since));
    }
  }
}

TEST_F(History, ABlockThatWasGivenUpTakesNoOthersTurnToBeFolded) {
  succeed(put(call(1), 0, 10));
  succeed(Fold{kArray, 0, std::nullopt, state.applied(), blobs::given_up(call(1, 9))});
  succeed(put(call(2), 0, 10, 0));
  succeed(put(call(3), 0, 10, 1));
  succeed(put(call(4), 1, 10));
  EXPECT_EQ(state.versions().to_fold(1, 0), (std::vector<BlockKey>{{kArray, 1}}));
}

TEST_F(History, AnUnknownFormatIsRefusedAndChangesNothing) {
  succeed(put(call(1), 0, 5));
  std::string saved(state.save().text());
  for (std::size_t size = 0; size < saved.size(); ++size) {
    EXPECT_FALSE(state.restore(9, Buffer::copy_of(saved.substr(0, size))).ok());
  }
  saved[0] = kFormatVersion + 1;
  EXPECT_EQ(state.restore(9, Buffer::copy_of(saved)).code(), Code::kInvalid);
  EXPECT_EQ(element(0), 5U);
}

TEST_F(History, AStateInFormat2Opens) {
  succeed(put(call(1), 0, 5));
  const Buffer present = state.save();
  std::string old(present.text());
  old[0] = 2;
  old.resize(old.size() - wire::encode_flat(std::tuple(NameHistory{}, Eras{}, Receipts{}, Doubts{},
                                                       Family{}, Clones{}, Heirs{}))
                              .size());
  succeed(put(call(2), 0, 6));
  ASSERT_TRUE(state.restore(9, Buffer::copy_of(old)).ok());
  EXPECT_EQ(element(0), 5U);
  EXPECT_EQ(state.save(), present);
}

// Plays random changes, and keeps every state that they pass through.
class RandomHistory : public StateTest, public testing::WithParamInterface<unsigned> {
 protected:
  static constexpr std::size_t kBlocks = 3;
  using Block = std::array<Bits, 16>;
  using Blocks = std::array<Block, kBlocks>;

  void change() {
    const CallId id = call(++sequence_);
    const BlockNumber block = random() % kBlocks;
    const auto offset = static_cast<std::uint32_t>(random() % (block == 0 ? 2 : 16));
    const Bits value = random();
    const auto choice = random() % 100;
    if (choice < 2) {
      now_[block].fill(value);
      blobs_[{id}] = now_[block];
      succeed(CommitAlone{kHome, part(id, replacing(block, {id}))});
    } else if (choice < 4) {
      const Version version = state.versions().current({kArray, block});
      blobs_[{id}] = now_[block];
      folds_.push_back({kArray, block, version.blob, version.since, {id}});
    } else if (choice < 8 && !folds_.empty()) {
      succeed(folds_[random() % folds_.size()]);
    } else {
      now_[block][offset] = value;
      succeed(put(id, block, value, offset));
    }
    states[state.applied()] = now_;
  }

  // Gives whether the replica still has the index, and checks whatever it does give.
  bool check_reads_at(LogIndex index) {
    bool complete = true;
    for (BlockNumber block = 0; block < kBlocks; ++block) {
      const auto version = state.versions().at({kArray, block}, index);
      complete = complete && version;
      if (!version) continue;
      EXPECT_TRUE(!version->blob || references.held.contains(*version->blob));
      Block values = version->blob ? blobs_.at(*version->blob) : Block{};
      apply_patch(version->patch.copy(), kShape.type, std::as_writable_bytes(std::span(values)));
      EXPECT_EQ(values, states.at(index)[block]) << "block " << block << " at " << index;
    }
    return complete;
  }

  std::mt19937_64 random{GetParam()};
  std::map<LogIndex, Blocks> states{{0, Blocks{}}};

 private:
  std::uint64_t sequence_ = 0;
  Blocks now_{};
  std::map<BlobId, Block> blobs_;
  std::vector<Fold> folds_;
};

TEST_P(RandomHistory, AReadGivesTheRightVersionOrNone) {
  constexpr LogIndex kGrace = 20;
  std::set<LogIndex> leased;
  for (int round = 0; round < 30; ++round) {
    for (int i = 0; i < 50; ++i) change();
    leased.insert(state.versions().last_changed(kArray));
    if (leased.size() > 4) leased.erase(std::next(leased.begin(), random() % 4));
    const LogIndex horizon = state.applied() - kGrace;
    state.collect(horizon, [&](ArrayId, LogIndex since, LogIndex until) {
      return leased.lower_bound(since) != leased.lower_bound(until);
    });
    EXPECT_LE(state.versions().superseded_count(), kGrace + kBlocks * leased.size());
    for (const auto& [index, blocks] : states) {
      const bool promised = index >= horizon || leased.contains(index);
      EXPECT_TRUE(check_reads_at(index) || !promised) << index;
    }
    if (round % 10 == 9) {
      const Buffer saved = state.save();
      restart();
      EXPECT_EQ(state.save(), saved);
      leased = {state.versions().last_changed(kArray)};
    }
  }
  succeed(DropArray{kHome, kArray});
  EXPECT_TRUE(references.held.empty());
}

TEST(Versions, AreCollectedInSlices) {
  struct Counted : BlobReferences {
    void reference(const BlobId&) override { ++count; }
    void release(const BlobId&) override { --count; }
    std::size_t count = 0;
  } references;
  constexpr BlockNumber kMany = 5000;
  Versions versions(references, 1);
  for (const LogIndex index : {1, 2, 3}) {
    for (BlockNumber block = 0; block < kMany; ++block)
      versions.replace({kArray, block}, kShape, {{.sequence = index}, block}, {index});
  }
  const auto is_wanted = [](ArrayId, LogIndex since, LogIndex) { return since == 1; };
  ASSERT_TRUE(versions.collect_slice(3, is_wanted, nullptr));
  EXPECT_GT(versions.superseded_count(), kMany + kMany / 2);
  while (versions.collect_slice(3, is_wanted, nullptr)) {
  }
  EXPECT_EQ(versions.superseded_count(), kMany);
  EXPECT_EQ(references.count, 2 * kMany);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomHistory, testing::Range(0U, 5U));

}  // namespace
}  // namespace tarn::blocks
