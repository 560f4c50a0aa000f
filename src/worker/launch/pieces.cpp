#include "worker/launch/pieces.hpp"

#include <algorithm>

#include "worker/partials.hpp"

namespace tarn::worker {
namespace {

static_assert(kOrderedChunk <= kPieceIterations);

constexpr Index kFewestPiecesPerThread = 64;

Index whole_rows_in(Index iterations, const Piece& piece) {
  const Index row = piece.iterations.lattice.count[kMaxRank - 1];
  return row < iterations ? iterations / row * row : iterations;
}

}  // namespace

Pieces::Pieces(const catalog::LayoutSpec& loop, const placement::HomeTable& starts, Cut cut,
               NodeId self, std::uint32_t threads)
    : layout_(loop), ordered_(cut != Cut::kBlocks) {
  const std::vector<NodeId> runners =
      ordered_ ? starts.main_homes_in(layout_) : std::vector<NodeId>();
  const Index position = std::ranges::find(runners, self) - runners.begin();
  const bool has_chunks = position < std::ssize(runners);
  if (!ordered_ || has_chunks) {
    for (const detail::Stretch& blocks : starts.blocks_on(self, layout_)) {
      blocks_.push_back(blocks);
      total_ += blocks.count * layout_.block_elements();
    }
  }
  // Later iterations may never end without the first.
  const auto first = std::ranges::find_if(blocks_, [this](const detail::Stretch& blocks) {
    return blocks.count > 0 && layout_.block_at(blocks.at(0)) == 0;
  });
  has_first_ = first != blocks_.end();
  if (has_first_) std::rotate(blocks_.begin(), first, blocks_.end());
  std::ranges::reverse(blocks_);
  piece_iterations_ =
      std::clamp<Index>(total_ / (kFewestPiecesPerThread * threads), 1, kPieceIterations);
  if (!has_chunks) return;

  const Index chunks = layout::divide_up(layout_.size(), kOrderedChunk);
  next_chunk_ = chunks * position / std::ssize(runners);
  end_chunk_ = chunks * (position + 1) / std::ssize(runners);
  total_ = (end_chunk_ - next_chunk_) * kOrderedChunk;
}

std::optional<Piece> Pieces::next(Index scale) {
  if (awaits_sweep_) return std::nullopt;
  const std::lock_guard lock(mutex_);
  std::optional<Piece> piece = ordered_ ? next_chunk() : next_in_blocks(scale);
  if (!piece && !borrowed_.empty()) {
    piece = borrowed_.front();
    borrowed_.pop_front();
  }
  handed_out_ = piece ? handed_out_ + piece->iterations.count : total_.load();
  return piece;
}

std::optional<Piece> Pieces::next_in_rows(Index most) {
  const std::lock_guard lock(mutex_);
  if (!find_rest()) return std::nullopt;
  const Index length = whole_rows_in(most, rest_);
  const Piece piece = cut_from_rest(length - rest_.iterations.begin % length);
  handed_out_ += piece.iterations.count;
  return piece;
}

bool Pieces::is_in_rows(const Piece& piece, Index most) {
  return piece.iterations.begin % whole_rows_in(most, piece) == 0;
}

std::vector<PieceRef> Pieces::lend(Index iterations) {
  std::vector<PieceRef> pieces;
  while (iterations > 0 && !(has_first_ && handed_out_ == 0)) {
    const std::optional<Piece> piece = next();
    if (!piece) break;
    pieces.push_back(piece->ref());
    iterations -= piece->iterations.count;
    lent_ += piece->iterations.count;
  }
  return pieces;
}

bool Pieces::borrow(std::span<const PieceRef> pieces) {
  const std::lock_guard lock(mutex_);
  for (const PieceRef& ref : pieces) {
    const std::optional<Piece> piece = find(ref);
    if (!piece) return false;
    borrowed_.push_back(*piece);
    total_ += piece->iterations.count;
  }
  return true;
}

std::vector<BlockNumber> Pieces::give_blocks(absl::FunctionRef<bool(BlockNumber)> is_given) {
  const std::lock_guard lock(mutex_);
  for (const detail::Stretch& blocks : std::exchange(blocks_, {}))
    for (Index k = 0; k < blocks.count; ++k) listed_.push_back(layout_.block_at(blocks.at(k)));
  std::ranges::sort(listed_);
  const auto given = std::ranges::stable_partition(listed_, std::not_fn(is_given));
  std::vector<BlockNumber> blocks(given.begin(), given.end());
  listed_.erase(given.begin(), given.end());
  total_ -= std::ssize(blocks) * layout_.block_elements();
  return blocks;
}

bool Pieces::take_blocks(std::span<const BlockNumber> blocks) {
  const std::lock_guard lock(mutex_);
  for (const BlockNumber block : blocks) {
    if (ordered_ || block >= layout_.block_count()) return false;
    listed_.push_back(block);
    total_ += layout_.block_elements();
  }
  return true;
}

std::vector<BlockNumber> Pieces::upcoming(std::size_t count) {
  const std::lock_guard lock(mutex_);
  std::vector<BlockNumber> next;
  for (const detail::Stretch& blocks : blocks_) {
    for (Index k = 0; k < blocks.count; ++k) {
      const BlockNumber block = layout_.block_at(blocks.at(k));
      const auto position = std::ranges::upper_bound(next, block);
      if (std::cmp_greater_equal(position - next.begin(), count)) break;
      next.insert(position, block);
      if (next.size() > count) next.pop_back();
    }
  }
  for (auto block = listed_.begin(); block != listed_.end() && next.size() < count; ++block)
    next.push_back(*block);
  return next;
}

std::optional<Piece> Pieces::find(const PieceRef& ref) const {
  const std::uint64_t number = ref.block_or_chunk;
  if (ordered_) {
    if (std::cmp_greater_equal(number, layout::divide_up(layout_.size(), kOrderedChunk)))
      return std::nullopt;
    return chunk(number);
  }
  if (number >= layout_.block_count()) return std::nullopt;
  const detail::Lattice indices = layout_.indices_of(number);
  if (ref.begin < 0 || ref.count < 1 ||
      ref.count > std::min(indices.size() - ref.begin, kPieceIterations))
    return std::nullopt;
  return Piece{{indices, ref.begin, ref.count}, number};
}

Piece Pieces::chunk(std::uint64_t number) const {
  const Index begin = static_cast<Index>(number) * kOrderedChunk;
  return {
      {{.count = layout_.spec().extents}, begin, std::min(kOrderedChunk, layout_.size() - begin)},
      std::nullopt,
      number};
}

std::optional<Piece> Pieces::next_chunk() {
  if (next_chunk_ == end_chunk_) return std::nullopt;
  return chunk(next_chunk_++);
}

// A sample takes the middle of each stretch in turn, and then of each half.
BlockNumber Pieces::next_block() {
  if (follows_sweep_) {
    const auto first_of = [this](const auto& blocks) { return layout_.block_at(blocks.at(0)); };
    std::iter_swap(std::ranges::min_element(blocks_, {}, first_of), blocks_.end() - 1);
  }
  const detail::Stretch group = blocks_.back();
  blocks_.pop_back();
  const bool samples = is_sampling();
  const Index before = samples ? group.count / 2 : 0;
  const detail::Stretch after{group.lattice, group.begin + before + 1, group.count - before - 1};
  if (before > 0) blocks_.push_front({group.lattice, group.begin, before});
  if (after.count > 0) samples ? blocks_.push_front(after) : blocks_.push_back(after);
  if (samples) --samples_left_;
  return layout_.block_at(group.lattice.at(group.begin + before));
}

std::optional<Piece> Pieces::next_in_blocks(Index scale) {
  if (!find_rest()) return std::nullopt;
  return cut_from_rest(std::min(piece_iterations_ * scale, kLargestPiece));
}

bool Pieces::find_rest() {
  while (rest_.iterations.count == 0) {
    if (blocks_.empty() && listed_.empty()) return false;
    rest_.block = place_ = blocks_.empty() ? listed_.front() : next_block();
    if (!listed_.empty() && listed_.front() == rest_.block) listed_.pop_front();
    const detail::Lattice indices = layout_.indices_of(*rest_.block);
    rest_.iterations = {indices, 0, indices.size()};
  }
  return true;
}

Piece Pieces::cut_from_rest(Index most) {
  Piece piece = rest_;
  piece.iterations.count = std::min(most, rest_.iterations.count);
  rest_.iterations.begin += piece.iterations.count;
  rest_.iterations.count -= piece.iterations.count;
  return piece;
}

}  // namespace tarn::worker
