// A whole version of some arrays that lots have uploaded, and that no commit need have named yet.
#pragma once

#include <map>
#include <vector>

#include "worker/workspace/snapshot.hpp"
#include "worker/workspace/uploads.hpp"

namespace tarn::workspace {

// Cuts a layout into lots, each of which is a run of one group's slices.
struct LotCut {
  std::uint32_t lots_per_group = 1;  // It divides layout::kSlices.
  TARN_FIELDS(lots_per_group)

  std::uint32_t count(const catalog::LayoutSpec& spec) const {
    return spec.group_count() * lots_per_group;
  }
  GroupId group_of(const catalog::LayoutSpec& spec, std::uint32_t lot) const {
    return GroupId{spec.tier.first + lot / lots_per_group};
  }
  layout::Slices slices_of(std::uint32_t lot) const;
  std::uint32_t lot_of(const layout::Layout& layout, BlockNumber block) const;
};

// Its blobs' names are computed, so it stays small however large its arrays are.
struct Layer {
  static constexpr std::uint8_t kMostInTransaction = 128;
  static constexpr Slot kMostSlots = 1 << 16;
  static constexpr BlockNumber kMostBlocks = BlockNumber{1} << 32;
  static constexpr std::size_t kMostChecksums = 4096;  // Every worker is sent them.

  CallId transaction;
  std::uint8_t number = 0;  // Among that transaction's.
  LotCut cut;
  std::vector<Slot> slots;                           // Their arrays have one layout.
  std::vector<std::uint8_t> tries;                   // The accepted one of each lot.
  std::map<std::uint64_t, std::uint64_t> checksums;  // Of the first that were accepted, by number.
  TARN_FIELDS(transaction, number, cut, slots, tries, checksums)

  bool has(Slot slot) const { return std::ranges::count(slots, slot) > 0; }
  // Whether it can be a version of that snapshot's arrays.
  bool fits(const Snapshot& snapshot) const;
  storage::BlobKey blob_of(const OpenArray& array, BlockNumber block, std::uint8_t lot_try) const;
  StoredBlob accepted_blob_of(const OpenArray& array, BlockNumber block) const;
  // Whether any try of it has uploaded that blob.
  bool has_named(const BlobId& blob) const;
};

}  // namespace tarn::workspace
