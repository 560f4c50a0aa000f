#include "base/buffer.hpp"

#include <algorithm>
#include <new>

#include "base/buffer_pool.hpp"

namespace tarn {

namespace {

std::shared_ptr<std::byte> allocate(std::size_t size, std::size_t alignment) {
  // A process that moves only small things never pays for a huge page.
  constexpr std::size_t kMostUnpooled = std::size_t{64} << 10;
  if (size > kMostUnpooled && size <= kMostPooled) return take_buffer(size);
  return {
      static_cast<std::byte*>(operator new (size, std::align_val_t{alignment})),
      [alignment](std::byte* memory) { operator delete (memory, std::align_val_t{alignment}); }};
}

}  // namespace

MutableBuffer::MutableBuffer(std::size_t size, std::size_t alignment)
    : MutableBuffer(allocate(size, alignment), size) {}

MutableBuffer MutableBuffer::for_transfer(std::size_t size) {
  return MutableBuffer(size, kPageBytes);
}

Buffer Buffer::copy_of(Bytes bytes) {
  const MutableBuffer copy(bytes.size());
  std::copy(bytes.begin(), bytes.end(), copy.data());
  return copy.freeze();
}

std::size_t size_of(const Payload& payload) {
  std::size_t size = 0;
  for (const Buffer& piece : payload) size += piece.size();
  return size;
}

Buffer flatten(const Payload& payload) {
  if (payload.size() == 1) return payload.front();
  return flatten_into(MutableBuffer(size_of(payload)), payload);
}

Buffer flatten_into(const MutableBuffer& whole, const Payload& payload) {
  std::byte* next = whole.data();
  for (const Buffer& piece : payload) next = std::copy_n(piece.data(), piece.size(), next);
  return whole.freeze();
}

}  // namespace tarn
