// The lossless encoding in which blocks are sent to replicas and stored.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <span>

#include "base/buffer.hpp"
#include "base/status.hpp"
#include "tarn/types.hpp"

namespace tarn::codec {

inline constexpr std::size_t kMaxBlockElements = std::size_t{1} << 21;

// A block is a dense row-major box. Lower ranks have leading extents of 1.
struct BlockShape {
  ElementType type = ElementType::float64;
  std::array<std::uint32_t, kMaxRank> extents{1, 1, 1, 1};
  TARN_FIELDS(type, extents)

  std::size_t elements() const {
    return std::size_t{extents[0]} * extents[1] * extents[2] * extents[3];
  }
  std::size_t bytes() const { return elements() * size_of(type); }
  bool operator==(const BlockShape&) const = default;
};

// Whether the type is a known one, and the block has from 1 to kMaxBlockElements elements.
bool is_valid(const BlockShape& shape);

// `values` holds shape.bytes(). Any thread may call these. The result is at most 27 bytes longer
// than `values`. It decodes alike on every machine, but another machine may encode other bytes.
Buffer encode(const BlockShape& shape, Bytes values);

// Encodes like encode(), and is faster on a series of blocks that are alike, such as those of one
// array: what it learns from one serves the next few. One thread may use it at a time.
class Encoder {
 public:
  Encoder();
  ~Encoder();

  Buffer encode(const BlockShape& shape, Bytes values);

 private:
  struct Fit;

  Buffer with_last_fit(const BlockShape& shape, Bytes values);
  Buffer with_new_fit(const BlockShape& shape, Bytes values);

  std::unique_ptr<Fit> fit_;
};

// Fills `values`, which holds shape.bytes(). kCorrupt if `encoded` is not a block of that shape.
// There is no checksum, so damaged bytes may also give other values.
Status decode(const BlockShape& shape, Bytes encoded, std::span<std::byte> values);

}  // namespace tarn::codec
