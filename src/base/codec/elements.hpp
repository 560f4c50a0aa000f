// What the stages of the codec share: element access, sampling and scratch memory.
#pragma once

#include <bit>
#include <cstring>

#include "base/codec/codec.hpp"

namespace tarn::codec {

// The stages after the first work on 64-bit two's complement integers, and let them wrap.
using Word = std::uint64_t;
using Extents = std::array<std::uint32_t, kMaxRank>;

template <class T>
using BitsOf = std::conditional_t<
    sizeof(T) == 8, std::uint64_t,
    std::conditional_t<sizeof(T) == 4, std::uint32_t,
                       std::conditional_t<sizeof(T) == 2, std::uint16_t, std::uint8_t>>>;

// A block's bytes need not be aligned.
template <class T>
T load(const std::byte* values, std::size_t index) {
  T value;
  std::memcpy(&value, values + index * sizeof value, sizeof value);
  return value;
}

template <class T>
void store(std::byte* values, std::size_t index, T value) {
  std::memcpy(values + index * sizeof value, &value, sizeof value);
}

inline std::int64_t as_signed(Word word) { return static_cast<std::int64_t>(word); }

// Maps 0, -1, 1, -2 to 0, 1, 2, 3.
inline Word zigzag(Word word) { return (word << 1) ^ static_cast<Word>(as_signed(word) >> 63); }
inline Word unzigzag(Word word) { return (word >> 1) ^ -(word & 1); }

inline int bit_count(Word word) { return static_cast<int>(std::bit_width(word)); }

// The distance between neighbours along `axis`.
inline std::size_t stride_of(const Extents& extents, int axis) {
  std::size_t stride = 1;
  for (int later = axis + 1; later < kMaxRank; ++later) stride *= extents[later];
  return stride;
}

inline std::size_t count_of(const Extents& extents) { return extents[0] * stride_of(extents, 0); }

// The nth of a sequence of indices below `count` that is evenly spread and follows no stride.
inline std::size_t sample_index(std::size_t nth, std::size_t count) {
  return ((nth * 0x9e3779b97f4a7c15) >> 32) * count >> 32;
}

// Scratch memory for one call. Large pieces are from the buffer pool, and so are not fresh.
class Workspace {
 public:
  // Vector loops may read, and write back unchanged, this far past the end of what they took.
  static constexpr std::size_t kSlackWords = 64;

  Workspace() = default;
  Workspace(const Workspace&) = delete;
  Workspace& operator=(const Workspace&) = delete;

  // Uninitialised, and aligned for any vector.
  template <class T>
  T* take(std::size_t count) {
    return reinterpret_cast<T*>(
        pieces_.emplace_back(count * sizeof(T) + kSlackWords * sizeof(Word), 64).data());
  }

 private:
  absl::InlinedVector<MutableBuffer, 8> pieces_;
};

// Refers to memory that outlives the buffer.
template <class T>
Buffer view_of(const T* begin, const T* end) {
  return {nullptr, std::as_bytes(std::span(begin, end))};
}

}  // namespace tarn::codec
