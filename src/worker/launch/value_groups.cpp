#include "worker/launch/value_groups.hpp"

#include <bit>

#include "worker/partials.hpp"

namespace tarn::worker {
namespace {

using exchange::Word;

static_assert(std::has_single_bit<std::uint64_t>(kOrderedChunk));

// Larger groups make longer runs of records, and smaller ones share the folding more evenly.
constexpr Index kMostGroupBytes = 1 << 20;
constexpr Index kFewestGroupsPerRunner = 4;

std::size_t words_in(std::size_t bytes) { return (bytes + sizeof(Word) - 1) / sizeof(Word); }

}  // namespace

bool ValueGroups::can_carry(Index iterations, std::size_t value_size) {
  return words_in(value_size) <= exchange::kMostCarried &&
         iterations / kOrderedChunk < std::numeric_limits<std::int32_t>::max();
}

ValueGroups::ValueGroups(std::vector<NodeId> runners, Index iterations, std::size_t value_size)
    : iterations_(iterations),
      value_size_(value_size),
      value_words_(words_in(value_size)),
      runners_(std::move(runners)) {
  const Index wanted = std::min(kMostGroupBytes / static_cast<Index>(value_size),
                                iterations / kFewestGroupsPerRunner / std::ssize(runners_));
  group_bits_ =
      static_cast<int>(std::bit_width<std::uint64_t>(std::max(wanted, kOrderedChunk))) - 1;
}

exchange::RecordType ValueGroups::record_type(detail::Slot slot) const {
  return {slot, exchange::RecordType::Kind::kValue, static_cast<std::uint16_t>(value_words_)};
}

std::uint32_t ValueGroups::count() const { return group_of(iterations_ - 1) + 1; }

// Where most of its iterations start, so the values of those that stay there don't travel.
NodeId ValueGroups::home_of(std::uint32_t group) const {
  return runners_[(2 * std::uint64_t{group} + 1) * runners_.size() / (2 * std::uint64_t{count()})];
}

Result<std::vector<ValueGroups::Chunk>> ValueGroups::add(std::uint32_t group,
                                                         std::span<const Buffer> runs) {
  const Index first = Index{group} << group_bits_;
  const Index size = std::min(Index{1} << group_bits_, iterations_ - first);
  std::vector<Chunk*> found(layout::divide_up(size, kOrderedChunk));
  std::vector<Chunk> whole;
  Stripe& stripe = stripes_[group % stripes_.size()];
  const std::lock_guard lock(stripe.mutex);
  for (const Buffer& run : runs) {
    for (std::size_t at = 0; at < run.size(); at += (1 + value_words_) * sizeof(Word)) {
      const std::byte* in = run.data() + at;
      const Index offset = detail::unpack<Word>(in);
      if (offset >= size) return fault(Code::kInvalid, "a worker was sent values that fit no loop");
      Chunk*& chunk = found[offset / kOrderedChunk];
      if (chunk == nullptr) chunk = &open(stripe, (first + offset) / kOrderedChunk);
      std::memcpy(chunk->values.data() + offset % kOrderedChunk * value_size_, in, value_size_);
      if (--chunk->missing > 0) continue;
      whole.push_back(std::move(*std::exchange(chunk, nullptr)));
      stripe.open.erase(whole.back().number);
    }
  }
  return whole;
}

ValueGroups::Chunk& ValueGroups::open(Stripe& stripe, Index number) const {
  Chunk& chunk = stripe.open[number];
  if (chunk.values.empty()) {
    const Index size = std::min(kOrderedChunk, iterations_ - number * kOrderedChunk);
    chunk = {number, size, std::vector<std::byte>(size * value_size_)};
  }
  return chunk;
}

}  // namespace tarn::worker
