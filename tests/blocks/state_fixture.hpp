// A group's state, fed entries directly.
#pragma once

#include <gtest/gtest.h>

#include <set>

#include "blocks/samples.hpp"
#include "store/blocks/group_state.hpp"

namespace tarn::blocks {

class CountedReferences final : public BlobReferences {
 public:
  void reference(const BlobId& blob) override { held.insert(blob); }
  void release(const BlobId& blob) override {
    const auto one = held.find(blob);
    ASSERT_NE(one, held.end());
    held.erase(one);
  }

  std::multiset<BlobId> held;
};

class StateTest : public testing::Test {
 protected:
  static constexpr std::size_t kFoldAfter = 4;

  // Entries take the way that they take through the log.
  Outcome apply(const Entry& entry) {
    return state.apply(state.applied() + 1, *decode_versioned<Entry>(encode_versioned(entry)));
  }
  Outcome apply(const Element& request) { return apply(ElementWrite{request}); }
  template <class Message>
  Code code_of(const Message& entry) {
    return apply(entry).status.code;
  }
  template <class Message>
  Bits value_of(const Message& entry) {
    const Outcome outcome = apply(entry);
    EXPECT_TRUE(outcome.status.ok()) << outcome.status.message;
    return outcome.value;
  }
  template <class Message>
  void succeed(const Message& entry) {
    value_of(entry);
  }

  Bits element(BlockNumber block, std::uint32_t offset = 0) const {
    return std::get<Bits>(state.versions().element({kArray, block}, offset));
  }
  void collect_everything() {
    state.collect(state.applied(), [](ArrayId, LogIndex, LogIndex) { return false; });
  }
  void restart() {
    const auto blobs = state.restore(state.applied(), state.save());
    ASSERT_TRUE(blobs.ok());
    references.held = {blobs->begin(), blobs->end()};
  }

  CountedReferences references;
  GroupState state{references, kFoldAfter};
};

}  // namespace tarn::blocks
