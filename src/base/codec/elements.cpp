#include "base/codec/elements.hpp"

namespace tarn::codec {
namespace {

constexpr std::size_t kMaxKeptBytes = std::size_t{5} << 20;

thread_local std::vector<MutableBuffer> pieces;

}  // namespace

Workspace::~Workspace() {
  std::erase_if(pieces, [](const MutableBuffer& piece) { return piece.size() > kMaxKeptBytes; });
}

std::byte* Workspace::take_bytes(std::size_t size) {
  size += kSlackWords * sizeof(Word);
  if (taken_ == pieces.size()) pieces.emplace_back(0);
  MutableBuffer& piece = pieces[taken_++];
  if (piece.size() < size) piece = MutableBuffer(size, 64);
  return piece.data();
}

}  // namespace tarn::codec
