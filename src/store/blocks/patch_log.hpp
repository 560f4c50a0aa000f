// The single elements written on top of a block's blob.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "store/blocks/records.hpp"

namespace tarn::blocks {

struct Cell {
  std::uint32_t offset = 0;
  Bits value = 0;
  LogIndex index = 0;  // The entry that wrote it.
  TARN_FIELDS(offset, value, index)
};

// A patch as it was at one moment. Later writes don't change it.
class PatchView {
 public:
  PatchView() = default;
  explicit PatchView(std::shared_ptr<const std::vector<Cell>> cells)
      : cells_(std::move(cells)), size_(cells_ ? cells_->size() : 0) {}

  std::span<const Cell> cells() const;
  Patch copy() const;

 private:
  std::shared_ptr<const std::vector<Cell>> cells_;
  std::size_t size_ = 0;
};

// Cells are only ever appended, so a view is a prefix, and costs the same however large the patch.
// Once most cells have been overwritten the log starts afresh, and views keep the old one.
class PatchLog {
 public:
  PatchLog() = default;
  explicit PatchLog(const std::vector<Cell>& cells);

  void write(const Cell& cell);

  std::optional<Bits> find(std::uint32_t offset) const;
  std::size_t elements() const { return newest_ ? newest_->size() : 0; }
  PatchView view() const { return PatchView(cells_); }
  // Each element's newest cell, if that was written after `index`, in the order of writing.
  std::vector<Cell> written_after(LogIndex index) const;

 private:
  using Positions = absl::flat_hash_map<std::uint32_t, std::uint32_t>;  // In `cells_`, by offset.

  void append(const Cell& cell);

  std::shared_ptr<std::vector<Cell>> cells_;
  std::unique_ptr<Positions> newest_;  // Both are null for a block with no patch, as most are.
};

}  // namespace tarn::blocks
