#include "worker/pieces.hpp"

#include <algorithm>

#include "worker/partials.hpp"

namespace tarn::worker {
namespace {

static_assert(kOrderedChunk <= kPieceIterations);

constexpr Index kFewestPiecesPerThread = 64;

}  // namespace

Pieces::Pieces(const Loop& loop, Cut cut, NodeId self, std::uint32_t threads)
    : layout_(loop.layout), ordered_(cut != Cut::kBlocks) {
  std::set<NodeId> runners;
  for (const auto& [group, runner] : loop.runners) {
    if (ordered_) runners.insert(runners.end(), runner);
    if (runner != self) continue;
    blocks_.insert(blocks_.begin(), layout_.blocks_of(group));
    total_ += blocks_.front().count * layout_.block_elements();
  }
  piece_iterations_ =
      std::clamp<Index>(total_ / (kFewestPiecesPerThread * threads), 1, kPieceIterations);
  for (const detail::Stretch& group : blocks_)
    if (group.count > 0) first_source_ = layout_.block_at(group.lattice.at(group.begin));
  if (!ordered_ || !runners.contains(self)) return;

  const Index chunks = layout::divide_up(layout_.size(), kOrderedChunk);
  const Index position = std::distance(runners.begin(), runners.find(self));
  next_chunk_ = chunks * position / std::ssize(runners);
  end_chunk_ = chunks * (position + 1) / std::ssize(runners);
  total_ = (end_chunk_ - next_chunk_) * kOrderedChunk;
  first_source_ = cut == Cut::kSerial ? std::nullopt : std::optional(next_chunk_);
}

std::optional<Piece> Pieces::next() {
  const std::lock_guard lock(mutex_);
  std::optional<Piece> piece = ordered_ ? next_chunk() : next_in_blocks();
  for (std::size_t k = 0; !piece && k < adopted_.size(); ++k) piece = adopted_[k]->next();
  handed_out_ = piece ? handed_out_ + piece->iterations.count : total_.load();
  return piece;
}

void Pieces::adopt(std::unique_ptr<Pieces> other) {
  const std::lock_guard lock(mutex_);
  total_ += other->total_;
  adopted_.push_back(std::move(other));
}

std::uint64_t Pieces::source_count() const {
  return ordered_ ? layout::divide_up(layout_.size(), kOrderedChunk) : layout_.block_count();
}

std::optional<Piece> Pieces::whole(std::uint64_t source) const {
  if (source >= source_count()) return std::nullopt;
  if (ordered_) return chunk(static_cast<Index>(source));
  const detail::Lattice indices = layout_.indices_of(source);
  if (indices.size() == 0) return std::nullopt;
  return Piece{{indices, 0, indices.size()}, source};
}

std::optional<Piece> Pieces::find(const PieceRef& ref) const {
  std::optional<Piece> piece = whole(ref.block_or_chunk);
  if (!piece || ordered_) return piece;
  if (ref.begin < 0 || ref.count < 1 || ref.count > piece->iterations.count - ref.begin)
    return std::nullopt;
  piece->iterations.begin = ref.begin;
  piece->iterations.count = ref.count;
  return piece;
}

Piece Pieces::chunk(Index number) const {
  const Index begin = number * kOrderedChunk;
  return {
      {{.count = layout_.spec().extents}, begin, std::min(kOrderedChunk, layout_.size() - begin)},
      std::nullopt,
      static_cast<std::uint64_t>(number)};
}

std::optional<Piece> Pieces::next_chunk() {
  if (next_chunk_ == end_chunk_) return std::nullopt;
  return chunk(next_chunk_++);
}

std::optional<Piece> Pieces::next_in_blocks() {
  while (rest_.iterations.count == 0) {
    if (blocks_.empty()) return std::nullopt;
    detail::Stretch& group = blocks_.back();
    rest_.block = layout_.block_at(group.lattice.at(group.begin++));
    if (--group.count == 0) blocks_.pop_back();
    const detail::Lattice indices = layout_.indices_of(*rest_.block);
    rest_.iterations = {indices, 0, indices.size()};
  }
  Piece piece = rest_;
  piece.iterations.count = std::min(piece_iterations_, rest_.iterations.count);
  rest_.iterations.begin += piece.iterations.count;
  rest_.iterations.count -= piece.iterations.count;
  return piece;
}

}  // namespace tarn::worker
