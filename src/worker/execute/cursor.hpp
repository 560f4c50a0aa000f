// Walks a thread through a loop's pieces, row by row.
#pragma once

#include <list>
#include <memory>
#include <optional>
#include <vector>

#include "worker/launch/launch.hpp"

namespace tarn::worker {

// Where the iterations in one block write their own elements, by slot.
struct BlockTargets {
  // The space that it holds is counted in `total`.
  BlockTargets(std::optional<BlockNumber> number, Slot slots, std::size_t& total)
      : block(number), inlined(slots), dense(slots), total_bytes(total) {}
  BlockTargets(const BlockTargets&) = delete;
  ~BlockTargets() { total_bytes -= bytes; }

  // Makes sure of the space for an array that is laid out like the loop. It may wait for the disk.
  Status open(Launch& launch, const workspace::OpenArray& array);
  // The same for their increments.
  Status open_terms(Launch& launch, const workspace::OpenArray& array);
  // Takes back those of `count` iterations along the row from `first`.
  void drop_terms(const Point4& first, Index count) const;

  std::optional<BlockNumber> block;
  std::vector<detail::Target> inlined;
  std::vector<std::optional<workspace::DenseWrites>> dense;
  std::vector<std::pair<const workspace::OpenArray*, workspace::DenseWrites>> terms;
  std::size_t bytes = 0;
  std::size_t& total_bytes;
};

// A piece with iterations that have not ended.
struct OpenPiece {
  Piece piece;
  std::shared_ptr<BlockTargets> targets;
  MutableBuffer results{0};  // A reduction's values.
  Index holders = 0;         // Its suspended iterations, and the cursor while it is there.
  bool has_targets = false;  // Once it has ended: whether they may have written in place.
};

class Cursor {
 public:
  explicit Cursor(Launch& launch) : launch_(launch), value_size_(launch.kernel().value_size) {}

  // Null between pieces.
  OpenPiece* piece() const { return piece_; }
  bool open_next_piece();
  bool is_exhausted() const { return exhausted_; }
  // For when the launch may have more pieces.
  void look_again() { exhausted_ = false; }
  // Gives up to `most` of the next iterations, for someone else to run. An earlier try may have
  // finished any but the first.
  std::optional<Piece> take(Index most);
  // Has it run this piece next. It must have no rest of another.
  void put_back(const Piece& piece) { rest_ = piece, exhausted_ = false; }
  bool has_rest() const { return rest_.has_value(); }
  // About how many it has started or given.
  Index started() const { return started_ - after_row_ - row_.count; }
  // How many of the pieces that it has left since the last time were run, or are suspended.
  Index take_count_run() { return std::exchange(run_, 0); }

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
  // Whether the iteration in Context::index need not run.
  bool follows_failure() const {
    return launch_.has_failed() && launch_.pieces()->layout().position_of(detail::context.index) >=
                                       launch_.lowest_failure();
  }
  // How many of the row that find_row() gave have still to run.
  Index count_before_failure() const {
    const Index first = launch_.pieces()->layout().position_of(detail::context.index);
    return std::clamp<Index>((launch_.lowest_failure() - first - 1) / row_.step + 1, 1, row_.count);
  }
  void leave_piece() {
    last_left_ = launch_.host().loop.now();
    run_ += piece_->piece.iterations.count - after_row_ - row_.count;
    release(*std::exchange(piece_, nullptr));
  }

  void release(OpenPiece& piece) {
    if (--piece.holders == 0) ended_.push_back(&piece);
  }
  // For a piece that has run elsewhere, and given these values.
  void add_ended(const Piece& piece, const std::byte* values);
  // A piece whose iterations have all ended, or null. It is valid until the next is opened.
  OpenPiece* take_ended();
  bool has_open_pieces() const { return spare_.size() < pieces_.size(); }
  // What suspended iterations keep in memory for their pieces and blocks, beyond the latest of
  // each.
  std::size_t bytes_left_behind() const;

 private:
  std::optional<Piece> next_piece(Index most = kLargestPiece);
  bool skip_finished(Piece& piece) const;
  void cut(Piece& piece, Index count);
  OpenPiece& open(const Piece& piece);
  Index next_scale();
  Index done_in_row() const {
    const Index distance = detail::context.index[kMaxRank - 1] - row_.first;
    return row_.step == 1 ? distance : distance / row_.step;
  }

  Launch& launch_;
  const std::size_t value_size_;
  std::size_t target_bytes_ = 0;  // Of all BlockTargets.
  std::size_t piece_bytes_ = 0;   // The most that a piece's results have taken.
  std::list<OpenPiece> pieces_;
  std::vector<OpenPiece*> ended_;
  std::vector<OpenPiece*> spare_;
  std::shared_ptr<BlockTargets> targets_;
  std::optional<Piece> rest_;  // Of a piece that was cut short.
  Time last_taken_{};          // When the last piece was,
  Index scale_ = 1;            // and its size, in the launch's usual pieces.
  Time last_left_{};           // Other loops may have had the thread since.
  Index started_ = 0;
  Index run_ = 0;
  bool exhausted_ = false;

  OpenPiece* piece_ = nullptr;
  Point4 index_{};  // Its last axis is in `row_`.
  detail::Row row_;
  Index after_row_ = 0;  // The iterations left in the piece.
};

}  // namespace tarn::worker
