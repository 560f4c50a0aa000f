#include "worker/cursor.hpp"

#include <algorithm>

namespace tarn::worker {

Status BlockTargets::open(Launch& launch, const workspace::OpenArray& array) {
  const Slot slot = array.spec.slot;
  if (dense[slot]) return {};
  Result<workspace::DenseWrites> space = launch.dense_writes({slot, *block});
  if (!space.ok()) return space.status();
  dense[slot] = std::move(*space);
  bytes += array.shape.bytes();
  *total_bytes += array.shape.bytes();
  if (array.layout.is_cyclic()) return {};
  const std::uint64_t shift = array.layout.shift_of(*block);
  inlined[slot] = {
      reinterpret_cast<std::uintptr_t>(dense[slot]->values()) - shift * array.element_size,
      reinterpret_cast<std::uintptr_t>(dense[slot]->marks()) - shift};
  return {};
}

void Cursor::borrow(std::vector<Piece> pieces) {
  borrowed_.assign(pieces.rbegin(), pieces.rend());
  exhausted_ = false;
}

std::optional<Piece> Cursor::next_piece() {
  if (exhausted_ || launch_.pieces() == nullptr || launch_.sweeps() != nullptr) return std::nullopt;
  if (borrowed_.empty()) return launch_.pieces()->next();
  const Piece piece = borrowed_.back();
  borrowed_.pop_back();
  return piece;
}

bool Cursor::open_next_piece() {
  const std::optional<Piece> next = next_piece();
  exhausted_ = !next;
  if (!next) return false;

  if (spare_.empty()) spare_.push_back(&pieces_.emplace_back());
  piece_ = spare_.back();
  spare_.pop_back();
  if (!targets_ || targets_->block != next->block)
    targets_ = std::make_shared<BlockTargets>(next->block, launch_.message().slots, &target_bytes_);
  piece_->piece = *next;
  piece_->targets = targets_;
  piece_->holders = 1;
  const auto& [lattice, begin, count] = next->iterations;
  piece_->results.resize(
      std::max(piece_->results.size(), count * value_size_ / sizeof(std::max_align_t) + 1));

  constexpr int kLast = kMaxRank - 1;
  index_ = lattice.at(begin);
  row_ = {index_[kLast], std::min(count, lattice.count[kLast] - begin % lattice.count[kLast]),
          lattice.step[kLast], reinterpret_cast<std::byte*>(piece_->results.data())};
  after_row_ = count - row_.count;
  return true;
}

bool Cursor::find_row() {
  constexpr int kLast = kMaxRank - 1;
  if (row_.count == 0) {
    if (after_row_ == 0) return false;
    const detail::Lattice& lattice = piece_->piece.iterations.lattice;
    for (int a = kLast - 1; a >= 0; --a) {
      index_[a] += lattice.step[a];
      if (index_[a] < lattice.first[a] + lattice.count[a] * lattice.step[a]) break;
      index_[a] = lattice.first[a];
    }
    row_.first = lattice.first[kLast];
    row_.count = std::min(after_row_, lattice.count[kLast]);
    after_row_ -= row_.count;
  }
  detail::context.index = {index_[0], index_[1], index_[2], row_.first};
  return !follows_failure();
}

OpenPiece* Cursor::take_ended() {
  if (ended_.empty()) return nullptr;
  OpenPiece* piece = ended_.back();
  ended_.pop_back();
  piece->targets.reset();
  if (piece->party == nullptr) spare_.push_back(piece);
  return piece;
}

}  // namespace tarn::worker
