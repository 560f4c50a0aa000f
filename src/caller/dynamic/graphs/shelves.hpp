// Where a graph's values wait between its stages. Each bundle has a *shelf*, in one share: a
// stretch of each of two transient arrays. That in the array of small blocks begins with an entry
// for each of its values, and goes on with the small ones.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "caller/library/transient_arrays.hpp"

namespace tarn::dynamic {

struct Shelved {
  Index shelf = 0;
  Index position = 0;
};

struct Shelves {
  struct Store {
    detail::Slot slot = detail::kNoSlot;
    Index block_words = 0;
    Index blocks = 0;  // In a shelf.

    Index words() const { return blocks * block_words; }
    Box<kMaxRank> box(Index shelf, Index word, std::size_t bytes) const;
  };
  struct Entry {
    Index is_large = 0;
    Index word = 0;
    Index bytes = 0;
  };
  using Read = void (*)(detail::Slot, const Box<kMaxRank>&, std::span<std::byte>);

  // The slots are left to be set.
  static Shelves sized_for(Index shelves, Index most_values);

  Entry entry_of(Shelved value, Read read) const;
  void take(Index shelf, const Entry& entry, std::span<std::byte> bytes, Read read) const;
  std::string value_of(Shelved value, Read read) const;

  Store small;
  Store large;
};

// Fills one shelf. What it writes stays valid for as long as both it and the values do.
class ShelfWriter {
 public:
  using Write = std::function<void(const library::BoxValues&)>;
  ShelfWriter(const Shelves& shelves, Index shelf, std::size_t values, Write write);

  // A value is whole words of eight bytes.
  void add(std::size_t position, std::span<const std::byte> value);
  void finish();

 private:
  const Shelves& shelves_;
  const Index shelf_;
  const Write write_;
  std::vector<std::byte> small_;
  Index large_words_ = 0;
};

}  // namespace tarn::dynamic
