// Fields of 0 to 64 bits, packed into words from the lowest bit up.
#pragma once

#include <algorithm>

#include "base/codec/elements.hpp"

namespace tarn::codec {

inline Word low_bits(int count) { return count < 64 ? (Word{1} << count) - 1 : ~Word{0}; }

class BitWriter {
 public:
  // `words` has room for what will be written, and one word more.
  explicit BitWriter(Word* words) : begin_(words), next_(words) {}

  // `value` has no bits beyond `count`.
  void put(Word value, int count) {
    open_ |= value << used_;
    *next_ = open_;
    const Word spill = value >> 1 >> (63 - used_);
    used_ += count;
    const Word filled = used_ / 64;
    open_ = (open_ & (filled - 1)) | spill;
    next_ += filled;
    used_ %= 64;
  }

  Buffer finish() {
    *next_ = open_;
    return view_of(begin_, next_ + (used_ > 0 ? 1 : 0));
  }

 private:
  Word* begin_;
  Word* next_;
  Word open_ = 0;
  Word used_ = 0;
};

// Past the end it reads zeros.
class BitReader {
 public:
  explicit BitReader(Bytes bytes) : bytes_(bytes) {}

  Word peek() const {
    const std::size_t shift = position_ % 64;
    const std::size_t at = position_ / 64;
    const auto join = [&](Word low, Word high) { return low >> shift | high << 1 << (63 - shift); };
    if (at + 1 < bytes_.size() / sizeof(Word)) [[likely]]
      return join(load<Word>(bytes_.data(), at), load<Word>(bytes_.data(), at + 1));
    return join(word(at), 0);
  }
  void skip(int count) { position_ += count; }
  Word get(int count) {
    const Word value = peek() & low_bits(count);
    skip(count);
    return value;
  }

  // Whether exactly the words given have been read.
  bool finished() const { return (position_ + 63) / 64 * sizeof(Word) == bytes_.size(); }

 private:
  Word word(std::size_t index) const {
    return index < bytes_.size() / sizeof(Word) ? load<Word>(bytes_.data(), index) : 0;
  }

  Bytes bytes_;
  std::size_t position_ = 0;
};

}  // namespace tarn::codec
