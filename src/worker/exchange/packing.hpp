// How a batch's records shrink for their journey: each field keeps just the bits in which the
// batch's records differ. An iteration then takes a little over 4 bytes, and a double's write 9.
//
// A record's first two words have two fields, of which the first is a place in a block. Each later
// word is a field. It is turned so that a float's sign comes last, and its exponent first.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <optional>

#include "base/buffer.hpp"

namespace tarn::exchange {

class Packing {
 public:
  // Of a record's first two words.
  struct Head {
    int split = 32;       // Where the second field begins.
    int place_bits = 32;  // The rest of the first are dropped. No more than `split`.
  };
  // Packs records into a stream of bits.
  struct Writer {
    std::byte* next = nullptr;
    std::uint64_t pending = 0;
    unsigned bits = 0;  // That are pending.
  };

  // Records stay as they are.
  explicit Packing(std::size_t words) : words_(words) {}
  // For these records, and any part of them.
  Packing(std::size_t words, Head head, Bytes records);
  // Reads what describe() wrote, and moves `in` past it. Nothing if it is no such thing.
  static std::optional<Packing> parse(std::size_t words, Bytes& in);

  bool is_plain() const { return fields_.empty(); }
  std::size_t description_bytes() const;
  void describe(std::byte* out) const;
  // Of a stream of so many records.
  std::size_t bytes_for(std::size_t count) const;

  void pack(Bytes records, Writer& writer) const;
  // Fills `records` with those of the stream from number `first` on.
  void unpack(const std::byte* stream, std::size_t first, std::span<std::byte> records) const;

 private:
  struct Field {
    std::uint64_t least = 0;
    std::uint8_t width = 0;
  };

  bool is_valid() const;
  std::size_t record_bits() const;

  std::size_t words_;
  std::uint8_t split_ = 0;
  absl::InlinedVector<Field, 5> fields_;  // One for each word.
};

}  // namespace tarn::exchange
