// Walks a thread through a loop's pieces, row by row.
#pragma once

#include <list>
#include <memory>
#include <optional>
#include <vector>

#include "worker/launch.hpp"

namespace tarn::worker {

// Where the iterations in one block write their own elements, by slot.
struct BlockTargets {
  BlockTargets(std::optional<BlockNumber> number, Slot slots)
      : block(number), inlined(slots), dense(slots) {}

  std::optional<BlockNumber> block;
  std::vector<detail::Target> inlined;
  std::vector<std::optional<workspace::DenseWrites>> dense;
};

// A piece with iterations that have not ended.
struct OpenPiece {
  Piece piece;
  std::shared_ptr<BlockTargets> targets;
  std::vector<std::max_align_t> results;  // A reduction's values.
  Index holders = 0;  // Its suspended iterations, and the cursor while it is there.
};

class Cursor {
 public:
  explicit Cursor(Launch& launch) : launch_(launch), value_size_(launch.kernel().value_size) {}

  // Null between pieces.
  OpenPiece* piece() const { return piece_; }
  bool open_next_piece();
  bool is_exhausted() const { return exhausted_; }
  // Goes on with another worker's pieces, once it is exhausted.
  void borrow(std::vector<Piece> pieces);

  // Moves to iterations that have still to run, and sets Context::index for them. False at the
  // piece's end.
  bool find_row();
  const detail::Row& row() const { return row_; }
  void finish_row() { skip(row_.count); }
  // Moves past the iteration in Context::index.
  void finish_iteration() {
    const Index distance = detail::context.index[kMaxRank - 1] - row_.first;
    skip((row_.step == 1 ? distance : distance / row_.step) + 1);
  }
  // In its piece, of the iteration that was finished last.
  Index position() const { return piece_->piece.iterations.count - after_row_ - row_.count - 1; }
  // Sets Context::index for one iteration of any open piece, and gives its row.
  detail::Row row_at(OpenPiece& piece, Index position) const {
    const auto& [lattice, begin, count] = piece.piece.iterations;
    Point4& index = detail::context.index;
    if (begin + position < lattice.count[3]) {
      index = {lattice.first[0], lattice.first[1], lattice.first[2],
               lattice.first[3] + (begin + position) * lattice.step[3]};
    } else {
      index = lattice.at(begin + position);
    }
    return {index[3], 1, 1,
            reinterpret_cast<std::byte*>(piece.results.data()) + position * value_size_};
  }
  void leave_piece() { release(*std::exchange(piece_, nullptr)); }

  void release(OpenPiece& piece) {
    if (--piece.holders == 0) ended_.push_back(&piece);
  }
  // A piece whose iterations have all ended, or null. It is valid until the next is opened.
  OpenPiece* take_ended();
  bool has_open_pieces() const { return spare_.size() < pieces_.size(); }

 private:
  std::optional<Piece> next_piece();
  void skip(Index count) {
    row_.first += count * row_.step;
    row_.count -= count;
    row_.results += count * value_size_;
  }

  Launch& launch_;
  const std::size_t value_size_;
  std::list<OpenPiece> pieces_;
  std::vector<OpenPiece*> ended_;
  std::vector<OpenPiece*> spare_;
  std::shared_ptr<BlockTargets> targets_;
  std::vector<Piece> borrowed_;  // Last first.
  bool exhausted_ = false;

  OpenPiece* piece_ = nullptr;
  Point4 index_{};  // Its last axis is in `row_`.
  detail::Row row_;
  Index after_row_ = 0;  // The iterations left in the piece.
};

}  // namespace tarn::worker
