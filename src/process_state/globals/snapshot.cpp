#include "process_state/globals/snapshot.hpp"

#include <new>

#define TARN_UNSANITIZED __attribute__((no_sanitize("address", "thread"), noinline))

namespace tarn::globals {
namespace {

// The memory holds objects of every type.
using AnyWord [[gnu::may_alias]] = Word;
struct [[gnu::packed, gnu::may_alias]] UnalignedWord {
  Word value;
};

TARN_UNSANITIZED std::size_t find_difference(const AnyWord* a, const AnyWord* b, std::size_t at,
                                             std::size_t size) {
  constexpr std::size_t kStride = 64;
  for (; at + kStride <= size && a[at] == b[at]; at += kStride) {
    Word difference = 0;
    for (std::size_t i = 0; i < kStride; ++i) difference |= a[at + i] ^ b[at + i];
    if (difference != 0) break;
  }
  while (at < size && a[at] == b[at]) ++at;
  return at;
}

TARN_UNSANITIZED std::size_t find_agreement(const AnyWord* a, const AnyWord* b, std::size_t at,
                                            std::size_t size) {
  while (at < size && a[at] != b[at]) ++at;
  return at;
}

TARN_UNSANITIZED void copy(const AnyWord* from, AnyWord* to, std::size_t count) {
  for (std::size_t i = 0; i < count; ++i) to[i] = from[i];
}

void copy_differences(Area from, Area to) {
  for_each_difference(from, to, [&](std::size_t begin, std::size_t end) {
    copy(&from[begin], &to[begin], end - begin);
  });
}

}  // namespace

std::size_t next_difference(Area a, Area b, std::size_t from) {
  return find_difference(a.data(), b.data(), from, a.size());
}

std::size_t next_agreement(Area a, Area b, std::size_t from) {
  return find_agreement(a.data(), b.data(), from, a.size());
}

void copy_words(std::span<const Word> from, Word* to) { copy(from.data(), to, from.size()); }

TARN_UNSANITIZED Word read_unaligned(Address address) {
  return reinterpret_cast<const UnalignedWord*>(address)->value;
}

TARN_UNSANITIZED void write_unaligned(Address address, Word word) {
  reinterpret_cast<UnalignedWord*>(address)->value = word;
}

Snapshot::Snapshot(const std::vector<Area>& areas) {
  std::size_t words = 1;
  for (const Area area : areas) words += area.size();
  memory_.reset(static_cast<Word*>(std::calloc(words, sizeof(Word))));
  if (!memory_) throw std::bad_alloc();
  Word* next = memory_.get();
  for (const Area area : areas) {
    parts_.push_back({area, {next, area.size()}});
    copy_differences(area, parts_.back().saved);
    next += area.size();
  }
}

std::vector<Area> Snapshot::areas() const {
  std::vector<Area> areas;
  areas.reserve(parts_.size());
  for (const Part& part : parts_) areas.push_back(part.live);
  return areas;
}

void restore(const std::vector<Snapshot::Part>& parts) {
  for (const Snapshot::Part& part : parts) copy_differences(part.saved, part.live);
}

}  // namespace tarn::globals
