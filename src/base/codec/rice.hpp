// A Rice code for signed residuals, laid out so that vectors can write and read it.
//
// Each group of 32 has its own width. A residual's bits below that width are packed into eight
// parallel streams. What is left is small, and is sent in unary for two groups together: first one
// bit for each residual, then one for each that was above 0, then for each above 1, and so on.
#pragma once

#include "base/codec/bit_stream.hpp"

namespace tarn::codec {

// Residuals are written and read in multiples of this.
inline constexpr std::size_t kRiceUnit = 64;

struct RiceStreams {
  Buffer packed;  // Rows of eight words, one for each stream.
  Buffer unary;   // For each unit, its groups' widths and then its unary bits.
  TARN_FIELDS(packed, unary)
};

struct RiceWriter {
  // There will be at most `count` residuals.
  RiceWriter(std::size_t count, Workspace& workspace);
  // `residuals` is from the workspace, and is overwritten.
  void write(Word* residuals, std::size_t count);
  RiceStreams finish();

  Word* packed;
  std::size_t packed_bits = 0;  // In each stream.
  BitWriter unary;
  int last_width = 0;
};

struct RiceReader {
  explicit RiceReader(const RiceStreams& streams)
      : packed(streams.packed.bytes()), unary(streams.unary.bytes()) {}
  // Each is false if the streams are malformed.
  bool read(Word* residuals, std::size_t count);
  bool finished() const;

  Bytes packed;
  std::size_t packed_bits = 0;
  BitReader unary;
  int last_width = 0;
};

}  // namespace tarn::codec
