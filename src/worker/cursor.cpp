#include "worker/cursor.hpp"

#include <algorithm>

namespace tarn::worker {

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
    targets_ = std::make_shared<BlockTargets>(next->block, launch_.message().slots);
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
  return !launch_.has_failed() ||
         launch_.pieces()->layout().position_of(detail::context.index) < launch_.lowest_failure();
}

OpenPiece* Cursor::take_ended() {
  if (ended_.empty()) return nullptr;
  spare_.push_back(ended_.back());
  ended_.pop_back();
  return spare_.back();
}

}  // namespace tarn::worker
