#include "base/wire.hpp"

namespace tarn::wire {
namespace {

constexpr std::size_t kSharedBytes = 4096;  // Below this, a copy costs less than a reference.

}  // namespace

void Writer::put(const Buffer& buffer) {
  put(std::uint64_t{buffer.size()});
  if (buffer.size() < kSharedBytes) return append(buffer.data(), buffer.size());
  closed_.push_back(Buffer::adopt(std::exchange(open_, {})));
  closed_.push_back(buffer);
}

Payload Writer::finish() && {
  if (!open_.empty()) closed_.push_back(Buffer::adopt(std::move(open_)));
  return std::move(closed_);
}

void Reader::get(bool& value) {
  std::uint8_t byte = 0;
  get(byte);
  ok_ = ok_ && byte <= 1;
  value = byte == 1;
}

void Reader::get(Buffer& buffer) {
  const std::size_t size = get_count(1);
  buffer = input_.slice(position_, size);
  if (size < kSharedBytes) buffer = Buffer::copy_of(buffer.bytes());
  position_ += size;
}

std::size_t Reader::get_count(std::size_t item_size) {
  std::uint64_t count = 0;
  get(count);
  ok_ = ok_ && count <= remaining() / item_size;
  return ok_ ? count : 0;
}

}  // namespace tarn::wire
