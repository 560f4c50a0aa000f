// The contents of a group's blocks, now and in the recent past.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <tuple>
#include <vector>

#include "store/blocks/blob_references.hpp"
#include "store/blocks/entries.hpp"
#include "store/blocks/patch_log.hpp"

namespace tarn::blocks {

struct BlockKey {
  ArrayId array{};
  BlockNumber block = 0;
  TARN_FIELDS(array, block)

  auto operator<=>(const BlockKey&) const = default;
};

// The default is the zeros of an unwritten block.
struct Version {
  LogIndex since = 0;  // The entry that made it.
  Stamp stamp;
  codec::BlockShape shape;
  std::optional<BlobId> blob;
  PatchView patch;
};

// Who changes a block, and when.
struct Change {
  LogIndex index = 0;
  Stamp stamp;
  std::span<const CallId> own;  // The earlier transactions on whose unsaved state it ran.
};

// Current versions are replicated state. Superseded ones are not: each replica collects its own,
// and saves only those that a snapshot needs. Time and memory are spent only on blocks that have
// been written.
class Versions {
 public:
  struct Header {
    codec::BlockShape shape;
    Stamp stamp;
    std::optional<BlobId> blob;
    LogIndex first_written = 0;
    LogIndex changed = 0;
    // The last change that shows through the patches of `stamp` and its own transactions.
    LogIndex rests_on = 0;
    TARN_FIELDS(shape, stamp, blob, first_written, changed, rests_on)
  };
  using Saved = std::vector<std::tuple<BlockKey, Header, std::vector<Cell>>>;
  struct Old {
    BlockKey key;
    LogIndex since = 0;
    LogIndex until = 0;  // Format 4 has some with 0, which no snapshot needs.
    Stamp stamp;
    codec::BlockShape shape;
    std::optional<BlobId> blob;
    std::vector<Cell> patch;
    TARN_FIELDS(key, since, until, stamp, shape, blob, patch)

    Version version() const { return {since, stamp, shape, blob, PatchLog(patch).view()}; }
  };
  // Whether a snapshot of the array needs a version that was current for indices [since, until).
  using Wanted = std::function<bool(ArrayId, LogIndex since, LogIndex until)>;
  using IsGone = std::function<bool(const BlobId&)>;

  // Calls `visit(array, since, until, blob)` for each superseded version whose blob is not current.
  template <class Visit>
  void for_each_old_blob(Visit visit) const {
    for (const auto& [key, old] : superseded_) {
      if (old.version.blob && old.version.blob != current(key.first).blob)
        visit(key.first.array, old.version.since, old.until, *old.version.blob);
    }
  }

  Versions(BlobReferences& references, std::size_t fold_after)
      : references_(references), fold_after_(fold_after) {}

  void replace(BlockKey key, const codec::BlockShape& shape, const BlobId& blob,
               const Change& change);
  void patch(BlockKey key, const codec::BlockShape& shape, const Patch& patch,
             const Change& change);
  // Does nothing if the block's blob is no longer the fold's base.
  void fold(const Fold& fold, LogIndex index);
  void drop(ArrayId array);

  // These are in cloning.cpp.
  void begin_clone(ArrayId clone, const Original& original, LogIndex index);
  // Gives a clone more of its blocks, and takes those off `budget`. True once it has all.
  bool fill(ArrayId clone, std::uint64_t& budget);
  // Fills every clone, or those of one array.
  void fill_all(std::optional<ArrayId> original = std::nullopt);
  // Gives the array's current versions to one that has none. It must be dropped next.
  void hand_on(ArrayId array, ArrayId heir);
  void note_whole(ArrayId array, LogIndex index) { clones_.whole_at.try_emplace(array, index); }
  // No snapshot may read the array at a lower index.
  LogIndex whole_at(ArrayId array) const;
  void freeze(ArrayId array) { clones_.is_frozen[array] = true; }
  const Clones& clones() const { return clones_; }
  void restore(Clones clones) { clones_ = std::move(clones); }
  // Forgets the versions superseded at or before `horizon` that are not wanted, or whose blob is
  // missing.
  void collect(LogIndex horizon, const Wanted& wanted, const IsGone& is_gone = nullptr);
  // The next short slice of that. False once it has reached the end, and then it starts again.
  bool collect_slice(LogIndex horizon, const Wanted& wanted, const IsGone& is_gone);

  // An element's current value, or else the blob that holds it.
  std::variant<Bits, BlobId> element(BlockKey key, std::uint32_t offset) const;
  Version current(BlockKey key) const;
  // Empty if that version has been collected.
  std::optional<Version> at(BlockKey key, LogIndex index) const;
  // Leaves out the blocks whose stamps are among `ignored`, and takes time for each of them.
  LogIndex last_changed(ArrayId array, std::span<const CallId> ignored = {}) const;
  // Takes time in proportion to the number of blocks changed since the claim's index.
  bool holds(const Claim& claim) const;
  // Whether it is known that only these sessions have changed the claim's arrays since its index.
  // Replicas know more or less, so no entry's effect may depend on this.
  bool are_only_writers(std::span<const std::uint64_t> sessions, const Claim& claim) const;
  // Up to `count` blocks that are due for folding, the fullest first.
  std::vector<BlockKey> to_fold(std::size_t count, std::size_t patch_budget) const;
  std::size_t patched_elements() const { return patched_elements_; }
  std::size_t superseded_count() const { return superseded_.size(); }
  // Takes time for every block.
  std::vector<std::pair<BlobId, BlockKey>> current_blobs() const;
  // The current blobs of these arrays, and which of them have each.
  absl::btree_map<BlobId, std::vector<ArrayId>> blobs_of(const std::set<ArrayId>& arrays) const;
  // Up to `count` of an array's written blocks, in order.
  std::vector<BlockNumber> written_from(BlockKey first, std::size_t count) const;
  // For each array, the number after that of its last written block.
  std::map<ArrayId, BlockNumber> ends() const;

  Saved save() const;
  std::vector<Old> save_superseded(const Wanted& wanted) const;
  // Reports no references: it adds the blobs that it now refers to to `blobs` instead.
  void restore(const Saved& saved, const std::vector<Old>& superseded, std::vector<BlobId>& blobs);

 private:
  struct Block : Header {
    PatchLog patch;

    Version version() const { return {changed, stamp, shape, blob, patch.view()}; }
  };
  struct Array {
    std::map<BlockNumber, Block> blocks;
    absl::btree_set<std::pair<LogIndex, BlockNumber>> by_change;
    // The last changes of the latest few sessions, oldest first. Session 0 stands for any others.
    // They are not saved.
    std::vector<std::pair<std::uint64_t, LogIndex>> writers;

    void note_writer(const Change& change);
  };
  struct Superseded {
    Version version;
    LogIndex until = 0;
  };

  const Block* find(BlockKey key) const;
  Block& begin_change(BlockKey key, const Change& change);
  void share_before_change(BlockKey key, const Block& block);
  void share(BlockKey key, const Block& block, LogIndex as_of);
  void set_blob(Block& block, const std::optional<BlobId>& blob);
  // A block is taken off the patch accounts before its shape or patch changes, and put back after.
  void count_patch(BlockKey key, const Block& block);
  void discount_patch(BlockKey key, const Block& block);
  std::size_t fullness(const Block& block) const;

  BlobReferences& references_;
  std::size_t fold_after_;
  std::map<ArrayId, Array> arrays_;
  absl::btree_map<std::pair<BlockKey, LogIndex>, Superseded> superseded_;  // By block and `since`.
  std::pair<BlockKey, LogIndex> next_to_collect_;
  // The blocks that have patches, the fullest first.
  absl::btree_set<std::pair<std::size_t, BlockKey>, std::greater<>> by_fullness_;
  std::size_t patched_elements_ = 0;
  Clones clones_;
};

}  // namespace tarn::blocks
