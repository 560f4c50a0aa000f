#include "caller/dynamic/graphs/shelves.hpp"

#include <algorithm>
#include <cstring>

#include "tarn/error.hpp"

namespace tarn::dynamic {
namespace {

constexpr Index kWord = sizeof(Index);
constexpr Index kEntryWords = sizeof(Shelves::Entry) / kWord;
constexpr Index kSmallBlockWords = 1 << 10;
constexpr Index kLargeBlockWords = 1 << 16;
constexpr Index kBlocksForSmallValues = 16;
constexpr std::size_t kMostSmallBytes = std::size_t{64} << 10;
// Blocks that are never written cost only addresses, in each launch's tables.
constexpr Index kLargeBlocksInAll = 1 << 28;
constexpr Index kFewestLargeBlocks = 64;
constexpr Index kMostLargeBlocks = 1 << 15;

}  // namespace

Box<kMaxRank> Shelves::Store::box(Index shelf, Index word, std::size_t bytes) const {
  return {{0, 0, 0, shelf * words() + word}, {1, 1, 1, static_cast<Index>(bytes) / kWord}};
}

Shelves Shelves::sized_for(Index shelves, Index most_values) {
  const Index small = most_values * kEntryWords / kSmallBlockWords + 1 + kBlocksForSmallValues;
  const Index large = std::clamp(kLargeBlocksInAll / shelves, kFewestLargeBlocks, kMostLargeBlocks);
  if (std::max(small, large) * shelves > 4 * kLargeBlocksInAll)
    throw Error("this graph has too many tasks. Use larger chunks");
  return {{.block_words = kSmallBlockWords, .blocks = small},
          {.block_words = kLargeBlockWords, .blocks = large}};
}

Shelves::Entry Shelves::entry_of(Shelved value, Read read) const {
  Entry entry;
  read(small.slot, small.box(value.shelf, value.position * kEntryWords, sizeof entry),
       std::as_writable_bytes(std::span(&entry, 1)));
  return entry;
}

void Shelves::take(Index shelf, const Entry& entry, std::span<std::byte> bytes, Read read) const {
  const Store& store = entry.is_large != 0 ? large : small;
  read(store.slot, store.box(shelf, entry.word, entry.bytes), bytes);
}

std::string Shelves::value_of(Shelved value, Read read) const {
  const Entry entry = entry_of(value, read);
  std::string bytes(entry.bytes, '\0');
  take(value.shelf, entry, std::as_writable_bytes(std::span(bytes)), read);
  return bytes;
}

ShelfWriter::ShelfWriter(const Shelves& shelves, Index shelf, std::size_t values, Write write)
    : shelves_(shelves),
      shelf_(shelf),
      write_(std::move(write)),
      small_(values * sizeof(Shelves::Entry)) {}

void ShelfWriter::add(std::size_t position, std::span<const std::byte> value) {
  const Index size = std::ssize(value);
  Shelves::Entry entry{0, std::ssize(small_) / kWord, size};
  if (value.size() <= kMostSmallBytes && entry.word + size / kWord <= shelves_.small.words()) {
    small_.insert(small_.end(), value.begin(), value.end());
  } else {
    entry = {1, std::exchange(large_words_, large_words_ + size / kWord), size};
    if (large_words_ > shelves_.large.words())
      throw Error("one chunk's tasks have over " +
                  std::to_string(shelves_.large.words() * kWord >> 20) +
                  " MiB of values for later ones. Use smaller chunks");
    write_({shelves_.large.slot, shelves_.large.box(shelf_, entry.word, size), value});
  }
  std::memcpy(&small_.at(position * sizeof entry), &entry, sizeof entry);
}

void ShelfWriter::finish() {
  if (!small_.empty())
    write_({shelves_.small.slot, shelves_.small.box(shelf_, 0, small_.size()), small_});
}

}  // namespace tarn::dynamic
