// Visitors that have yet to start, by block.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <optional>
#include <vector>

#include "worker/party.hpp"

namespace tarn::worker {

// Consecutive visitors of a party.
struct Segment {
  Party* party = nullptr;
  Index next = 0;
  Index end = 0;

  Index count() const { return end - next; }
};

// Blocks come up in rising order, round and round, so that neighbours are in cache together and a
// disk is swept. The hot come after all others, as they are the ones worth passing to a helper.
class Lobby {
 public:
  void add(const workspace::BlockKey& key, bool is_hot, Segment segment);
  Index count() const { return count_; }

  // Calls `visit` with the blocks in the order in which they come up, until it returns false.
  void look_ahead(absl::FunctionRef<bool(const workspace::BlockKey&)> visit) const;
  bool contains(const workspace::BlockKey& key) const {
    return tiers_[0].contains(key) || tiers_[1].contains(key);
  }
  // Makes this, or the next after it, the first to come up.
  void move_to(const workspace::BlockKey& key) { reached_.fill(key); }
  // Takes about `most` of a block's visitors, and moves on to that block.
  std::vector<Segment> take(const workspace::BlockKey& key, Index most);
  // Takes up to `most` from the far end, but no fewer than `least` of any block.
  std::vector<std::pair<workspace::BlockKey, Segment>> shed(Index least, Index most);

 private:
  using Blocks = absl::btree_map<workspace::BlockKey, std::vector<Segment>>;

  std::vector<Segment> take(Blocks& blocks, Blocks::iterator block, Index most);

  std::array<Blocks, 2> tiers_;
  std::array<workspace::BlockKey, 2> reached_{};
  Index count_ = 0;
};

}  // namespace tarn::worker
