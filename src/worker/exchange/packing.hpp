// How records shrink for their journey and their wait: each field keeps just the bits in which the
// records differ. An iteration then takes 5 or 6 bytes, and a double's write under 10.
//
// A packed record begins with the low bits of its block's number. Its first two words have two
// fields, of which the first is a place in that block. Each later word is a field. It is turned so
// that a float's sign comes last, and its exponent first.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <optional>

#include "base/buffer.hpp"

namespace tarn::exchange {

class Packing {
 public:
  // So many bytes after a stream may be read, and twice as many written with what they hold.
  static constexpr std::size_t kSlackBytes = 8;

  struct Head {
    std::uint8_t block_bits = 0;
    std::uint8_t split = 32;       // Where the second field of the first two words begins.
    std::uint8_t place_bits = 32;  // The rest of the first are dropped. No more than `split`.
  };
  // The address of a bit.
  using Cursor = std::uint64_t;
  static Cursor cursor_at(std::byte* start) { return reinterpret_cast<std::uintptr_t>(start) * 8; }

  // For these records, and any part of them.
  Packing(std::size_t words, Head head, Bytes records);
  // Reads what describe() wrote, and moves `in` past it. Nothing if it is no such thing.
  static std::optional<Packing> parse(std::size_t words, Bytes& in);

  Head head() const { return head_; }
  std::size_t description_bytes() const;
  void describe(std::byte* out) const;
  std::size_t record_bits() const { return record_bits_; }
  std::size_t bytes_for(std::size_t count) const { return (count * record_bits_ + 7) / 8; }

  // Packs each record at the cursor that its key names, and moves that on. The streams must have
  // been cleared, in memory that is aligned to eight bytes.
  void pack(std::span<const std::uint32_t> blocks, Bytes records, const std::uint32_t* keys,
            Cursor* cursors) const;
  // The low bits of each record's block.
  void unpack_blocks(const std::byte* stream, std::span<std::uint32_t> blocks) const;
  // Each record goes to its place among `records`.
  void unpack(const std::byte* stream, std::span<const std::uint32_t> places,
              std::byte* records) const;

 private:
  struct Field {
    std::uint64_t least = 0;
    std::uint8_t width = 0;
  };

  Packing(std::size_t words, Head head) : words_(words), head_(head) {}
  void count_bits();

  std::size_t words_;
  Head head_;
  std::size_t record_bits_ = 0;
  absl::InlinedVector<Field, 4> fields_;  // One for each word but the first.
};

}  // namespace tarn::exchange
