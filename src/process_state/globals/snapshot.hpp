// Reads and writes a program's memory as plain words, unseen by sanitizers.
#pragma once

#include <cstddef>
#include <cstdint>
#include <cstdlib>
#include <memory>
#include <span>
#include <vector>

namespace tarn::globals {

using Word = std::uint64_t;
using Address = std::uint64_t;
using Area = std::span<Word>;

inline Address address_of(const void* pointer) { return reinterpret_cast<Address>(pointer); }
inline Area area_at(Address begin, std::size_t bytes) {
  return {reinterpret_cast<Word*>(begin), bytes / sizeof(Word)};
}

// The first index from `from` at which the areas differ, or else their size.
std::size_t next_difference(Area a, Area b, std::size_t from);
// The first index from `from` at which they agree, or else their size.
std::size_t next_agreement(Area a, Area b, std::size_t from);

void copy_words(std::span<const Word> from, Word* to);
Word read_unaligned(Address address);
void write_unaligned(Address address, Word word);
inline Word read_word(const Word& word) { return read_unaligned(address_of(&word)); }

// Calls `visit(begin, end)` for each run of indices at which the areas differ.
template <class Visit>
void for_each_difference(Area a, Area b, Visit visit) {
  for (std::size_t begin = next_difference(a, b, 0); begin < a.size();) {
    const std::size_t end = next_agreement(a, b, begin);
    visit(begin, end);
    begin = next_difference(a, b, end);
  }
}

// A copy of some areas. Pages of zeros take no memory.
class Snapshot {
 public:
  struct Part {
    Area live;
    Area saved;
  };

  Snapshot() = default;
  explicit Snapshot(const std::vector<Area>& areas);

  const std::vector<Part>& parts() const { return parts_; }
  std::vector<Area> areas() const;

 private:
  struct Free {
    void operator()(Word* words) const { std::free(words); }
  };

  std::unique_ptr<Word, Free> memory_;
  std::vector<Part> parts_;
};

// Writes only the words that differ.
void restore(const std::vector<Snapshot::Part>& parts);

}  // namespace tarn::globals
