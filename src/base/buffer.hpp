// Immutable shared bytes, so that a payload crosses parts and threads without being copied.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

namespace tarn {

using Bytes = std::span<const std::byte>;

class Buffer {
 public:
  Buffer() = default;
  // Refers to `bytes`, which stay valid and unchanged for as long as `owner` lives.
  Buffer(std::shared_ptr<const void> owner, Bytes bytes)
      : owner_(std::move(owner)), bytes_(bytes) {}

  static Buffer copy_of(Bytes bytes);
  static Buffer copy_of(std::string_view text) { return copy_of(std::as_bytes(std::span(text))); }

  // Takes over a vector or string.
  template <class Container>
  static Buffer adopt(Container values) {
    auto owner = std::make_shared<const Container>(std::move(values));
    return {owner, std::as_bytes(std::span(*owner))};
  }

  const std::byte* data() const { return bytes_.data(); }
  std::size_t size() const { return bytes_.size(); }
  bool empty() const { return bytes_.empty(); }
  Bytes bytes() const { return bytes_; }
  std::string_view text() const { return {reinterpret_cast<const char*>(data()), size()}; }

  // A slice keeps the whole buffer alive: copy a small one that will be held for long.
  Buffer slice(std::size_t offset, std::size_t size) const {
    return {owner_, bytes_.subspan(offset, size)};
  }

  friend bool operator==(const Buffer& a, const Buffer& b) { return a.text() == b.text(); }

 private:
  std::shared_ptr<const void> owner_;
  Bytes bytes_;
};

// Uninitialised bytes to fill, and then freeze.
class MutableBuffer {
 public:
  explicit MutableBuffer(std::size_t size, std::size_t alignment = alignof(std::max_align_t));
  // Starts on a page. A large one is from the buffer pool, whose huge pages a disk takes as one
  // segment instead of 512.
  static MutableBuffer for_transfer(std::size_t size);

  std::byte* data() const { return memory_.get(); }
  std::size_t size() const { return size_; }
  std::span<std::byte> bytes() const { return {data(), size_}; }

  // The first `size` bytes, which must not be changed afterwards.
  Buffer freeze(std::size_t size) const { return {memory_, {data(), size}}; }
  Buffer freeze() const { return freeze(size_); }

 private:
  MutableBuffer(std::shared_ptr<std::byte> memory, std::size_t size)
      : memory_(std::move(memory)), size_(size) {}

  std::shared_ptr<std::byte> memory_;
  std::size_t size_;
};

// The pieces of one message, in order.
using Payload = absl::InlinedVector<Buffer, 1>;

std::size_t size_of(const Payload& payload);
Buffer flatten(const Payload& payload);
// Copies it to `whole`, which has its size.
Buffer flatten_into(const MutableBuffer& whole, const Payload& payload);

}  // namespace tarn
