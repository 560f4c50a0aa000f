#include "store/blocks/patch_log.hpp"

namespace tarn::blocks {
namespace {

// Keeps a hot element from restarting the log at every other write.
constexpr std::size_t kSlack = 32;

}  // namespace

std::span<const Cell> PatchView::cells() const {
  return cells_ ? std::span(*cells_).first(size_) : std::span<const Cell>();
}

Patch PatchView::copy() const {
  Patch patch;
  patch.offsets.reserve(size_);
  patch.values.reserve(size_);
  for (const Cell& cell : cells()) {
    patch.offsets.push_back(cell.offset);
    patch.values.push_back(cell.value);
  }
  return patch;
}

PatchLog::PatchLog(const std::vector<Cell>& cells) {
  for (const Cell& cell : cells) append(cell);
}

void PatchLog::write(const Cell& cell) {
  append(cell);
  if (cells_->size() > 2 * elements() + kSlack) *this = PatchLog(written_after(0));
}

void PatchLog::append(const Cell& cell) {
  if (!cells_) {
    cells_ = std::make_shared<std::vector<Cell>>();
    newest_ = std::make_unique<Positions>();
  }
  (*newest_)[cell.offset] = static_cast<std::uint32_t>(cells_->size());
  cells_->push_back(cell);
}

std::optional<Bits> PatchLog::find(std::uint32_t offset) const {
  if (!newest_) return std::nullopt;
  const auto position = newest_->find(offset);
  if (position == newest_->end()) return std::nullopt;
  return (*cells_)[position->second].value;
}

std::vector<Cell> PatchLog::written_after(LogIndex index) const {
  std::vector<Cell> cells;
  for (std::size_t position = 0; cells_ && position < cells_->size(); ++position) {
    const Cell& cell = (*cells_)[position];
    if (cell.index > index && newest_->at(cell.offset) == position) cells.push_back(cell);
  }
  return cells;
}

}  // namespace tarn::blocks
