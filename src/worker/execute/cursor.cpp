#include "worker/execute/cursor.hpp"

#include <algorithm>

#include "worker/execute/value_space.hpp"

namespace tarn::worker {

Status BlockTargets::open(Launch& launch, const workspace::OpenArray& array) {
  const Slot slot = array.spec.slot;
  if (dense[slot]) return {};
  Result<workspace::DenseWrites> space = launch.writes().dense_writes({slot, *block});
  if (!space.ok()) return space.status();
  dense[slot] = std::move(*space);
  const std::size_t taken = array.shape.elements() * (array.element_size + sizeof(detail::Mark));
  bytes += taken;
  total_bytes += taken;
  if (array.layout.is_cyclic()) return {};
  const std::uint64_t shift = array.layout.shift_of(*block);
  inlined[slot].values =
      reinterpret_cast<std::uintptr_t>(dense[slot]->values()) - shift * array.element_size;
  inlined[slot].marks = reinterpret_cast<std::uintptr_t>(dense[slot]->marks()) - shift;
  return {};
}

Status BlockTargets::open_terms(Launch& launch, const workspace::OpenArray& array) {
  const Slot slot = array.spec.slot;
  Result<workspace::DenseWrites> space = launch.writes().own_terms({slot, *block});
  if (!space.ok()) return space.status();
  const std::size_t taken = array.shape.elements() * (sizeof(Bits) + sizeof(detail::Mark));
  bytes += taken;
  total_bytes += taken;
  const std::uint64_t shift = array.layout.shift_of(*block);
  inlined[slot].terms = reinterpret_cast<std::uintptr_t>(space->values()) - shift * sizeof(Bits);
  inlined[slot].term_marks = reinterpret_cast<std::uintptr_t>(space->marks()) - shift;
  terms.emplace_back(&array, std::move(*space));
  return {};
}

void BlockTargets::drop_terms(const Point4& first, Index count) const {
  for (const auto& [array, space] : terms)
    std::fill_n(space.marks() + array->layout.place_of(first).offset, count,
                detail::Mark::kUnwritten);
}

// A loop is cut finely, in case its iterations are long. If they prove short, each piece would cost
// more than they do.
Index Cursor::next_scale() {
  constexpr auto kQuick = std::chrono::microseconds(25);
  constexpr Index kGrowth = 4, kLargestScale = 16;
  const Time now = launch_.host().loop.now();
  const Duration taken = (last_left_ > last_taken_ ? last_left_ : now) - last_taken_;
  last_taken_ = now;
  if (taken < kQuick) scale_ = std::min(scale_ * kGrowth, kLargestScale);
  if (taken > 2 * kGrowth * kQuick) scale_ = 1;
  return scale_;
}

// Keeps the piece's end for later. Any rest that there is already follows on from that.
void Cursor::cut(Piece& piece, Index count) {
  if (count >= piece.iterations.count) return;
  const Index later = rest_ ? rest_->iterations.count : 0;
  rest_ = piece;
  rest_->iterations.begin += count;
  rest_->iterations.count += later - count;
  piece.iterations.count = count;
}

// Returns whether any are left.
bool Cursor::skip_finished(Piece& piece) const {
  const placement::Finished& finished = launch_.resumption().finished();
  if (finished.empty()) return true;
  auto& [lattice, begin, count, listed] = piece.iterations;
  const Index end = begin + count;
  begin = finished.find(*piece.block, begin, end, false);
  count = end - begin;
  return count > 0;
}

std::optional<Piece> Cursor::next_piece(Index most) {
  std::optional<Piece> piece = std::exchange(rest_, std::nullopt);
  if (piece && !skip_finished(*piece)) piece.reset();
  if (!piece && !exhausted_ && launch_.pieces() != nullptr && launch_.sweeps() == nullptr &&
      !launch_.resumption().is_held()) {
    const Index scale = next_scale();
    do piece = launch_.pieces()->next(scale);
    while (piece && !skip_finished(*piece));
  }
  exhausted_ = !piece;
  if (piece) cut(*piece, std::min(most, kPieceIterations * scale_));
  return piece;
}

std::optional<Piece> Cursor::take(Index most) {
  if (piece_ != nullptr) {
    const Index left = std::exchange(after_row_, 0) + std::exchange(row_.count, 0);
    started_ -= left;
    cut(piece_->piece, piece_->piece.iterations.count - left);
    leave_piece();
  }
  std::optional<Piece> piece = next_piece(most);
  if (!piece) return std::nullopt;
  started_ += piece->iterations.count;
  return piece;
}

OpenPiece& Cursor::open(const Piece& piece) {
  if (spare_.empty()) spare_.push_back(&pieces_.emplace_back());
  OpenPiece& opened = *spare_.back();
  spare_.pop_back();
  opened.piece = piece;
  if (opened.results.size() < piece.iterations.count * value_size_)
    opened.results = space_for_values(launch_.kernel(), piece.iterations.count);
  workspace::poison_in_tests(opened.results.bytes().first(piece.iterations.count * value_size_));
  piece_bytes_ = std::max({piece_bytes_, opened.results.size(), sizeof(std::max_align_t)});
  return opened;
}

void Cursor::add_ended(const Piece& piece, const std::byte* values) {
  ended_.push_back(&open(piece));
  std::memcpy(ended_.back()->results.data(), values, piece.iterations.count * value_size_);
}

bool Cursor::open_next_piece() {
  std::optional<Piece> next = next_piece();
  if (!next) return false;
  if (const placement::Finished& finished = launch_.resumption().finished(); !finished.empty()) {
    const Index first = next->iterations.begin;
    cut(*next, finished.find(*next->block, first, first + next->iterations.count, true) - first);
  }
  started_ += next->iterations.count;

  piece_ = &open(*next);
  if (!targets_ || targets_->block != next->block) {
    targets_ = std::make_shared<BlockTargets>(next->block, launch_.message().slots, target_bytes_);
    // The convoy's records can use the memory of the blocks that its sweep has passed.
    if (launch_.pieces()->follows_sweep())
      launch_.blocks().unpin(std::get<LaunchedLoop>(launch_.message().kind).scanned);
  }
  piece_->targets = targets_;
  piece_->holders = 1;
  const auto& [lattice, begin, count, listed] = next->iterations;

  constexpr int kLast = kMaxRank - 1;
  index_ = lattice.at(begin);
  row_ = {index_[kLast], std::min(count, lattice.count[kLast] - begin % lattice.count[kLast]),
          lattice.step[kLast], piece_->results.data()};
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

std::size_t Cursor::bytes_left_behind() const {
  const std::size_t open = pieces_.size() - spare_.size();
  if (open <= 1) return 0;
  return (open - 1) * piece_bytes_ + target_bytes_ - (targets_ ? targets_->bytes : 0);
}

OpenPiece* Cursor::take_ended() {
  if (ended_.empty()) return nullptr;
  OpenPiece* piece = ended_.back();
  ended_.pop_back();
  piece->has_targets = piece->targets && piece->targets->bytes > 0;
  piece->targets.reset();
  spare_.push_back(piece);
  return piece;
}

}  // namespace tarn::worker
