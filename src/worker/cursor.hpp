// Walks a thread through a loop's pieces, row by row.
#pragma once

#include <list>
#include <memory>
#include <optional>
#include <vector>

#include "worker/launch.hpp"

namespace tarn::worker {

class Party;

// Where an iteration assigns its own element of an array in place. Both are null if it can't.
struct OwnElement {
  std::byte* value = nullptr;
  detail::Mark* mark = nullptr;

  bool is_assigned() const { return mark != nullptr && *mark == detail::Mark::kWritten; }
};

// Sets Context::index to a lattice's row-major position.
inline const Point4& set_index(const detail::Lattice& lattice, Index position) {
  Point4& index = detail::context.index;
  if (position >= lattice.count[3]) return index = lattice.at(position);
  return index = {lattice.first[0], lattice.first[1], lattice.first[2],
                  lattice.first[3] + position * lattice.step[3]};
}

// Where the iterations in one block write their own elements, by slot.
struct BlockTargets {
  // While it exists, the memory that it holds is added to `total_bytes`.
  BlockTargets(std::optional<BlockNumber> number, Slot slots, std::size_t* total_bytes = nullptr)
      : block(number), inlined(slots), dense(slots), total_bytes(total_bytes) {}
  BlockTargets(const BlockTargets&) = delete;
  ~BlockTargets() {
    if (bytes > 0) *total_bytes -= bytes;
  }

  // Makes sure of the space for an array that is laid out like the loop. It may wait for the disk.
  Status open(Launch& launch, const workspace::OpenArray& array);

  std::optional<BlockNumber> block;
  std::vector<detail::Target> inlined;
  std::vector<std::optional<workspace::DenseWrites>> dense;
  std::size_t bytes = 0;
  std::size_t* total_bytes;
};

// A piece with iterations that have not ended.
struct OpenPiece {
  Piece piece;
  std::shared_ptr<BlockTargets> targets;
  std::vector<std::max_align_t> results;  // A reduction's values.
  Index holders = 0;       // Its waiting iterations, and the cursor or a round while there.
  Party* party = nullptr;  // Set instead of the rest, if it stands for visitors.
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
  // Moves past some of that row.
  void skip(Index count) {
    row_.first += count * row_.step;
    row_.count -= count;
    row_.results += count * value_size_;
  }
  // Moves past the iteration in Context::index.
  void finish_iteration() { skip(done_in_row() + 1); }
  // That iteration's position in its piece.
  Index running_position() const {
    return piece_->piece.iterations.count - after_row_ - row_.count + done_in_row();
  }
  // Sets Context::index and Context::targets for one iteration of any piece, and gives its row.
  detail::Row enter(OpenPiece& piece, Index position) const {
    const auto& [lattice, begin, count] = piece.piece.iterations;
    detail::context.targets = piece.targets->inlined.data();
    return {set_index(lattice, begin + position)[3], 1, 1,
            reinterpret_cast<std::byte*>(piece.results.data()) + position * value_size_};
  }
  // Whether the iteration in Context::index need not run.
  bool follows_failure() const {
    return launch_.has_failed() && launch_.pieces()->layout().position_of(detail::context.index) >=
                                       launch_.lowest_failure();
  }
  void leave_piece() { release(*std::exchange(piece_, nullptr)); }

  void release(OpenPiece& piece, Index holders = 1) {
    piece.holders -= holders;
    if (piece.holders == 0) ended_.push_back(&piece);
  }
  // A piece whose iterations have all ended, or null. It is valid until the next is opened.
  OpenPiece* take_ended();
  // The memory held for pieces of earlier blocks, whose last iterations are still waiting.
  std::size_t lingering_bytes() const { return target_bytes_ - (targets_ ? targets_->bytes : 0); }
  bool has_open_pieces() const { return spare_.size() < pieces_.size(); }

 private:
  std::optional<Piece> next_piece();
  Index done_in_row() const {
    const Index distance = detail::context.index[kMaxRank - 1] - row_.first;
    return row_.step == 1 ? distance : distance / row_.step;
  }

  Launch& launch_;
  const std::size_t value_size_;
  std::size_t target_bytes_ = 0;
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
