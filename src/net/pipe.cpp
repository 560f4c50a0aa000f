#include "net/pipe.hpp"

#include <array>

namespace tarn::net {
namespace {

constexpr int kReadsPerTurn = 8;

// Bytes that arrive before their payload has a buffer are read here, and copied. After a large
// payload another is likely, so little is read beyond it.
constexpr std::size_t kScratchBytes = std::size_t{32} << 10;
constexpr std::size_t kScratchBytesAfterLarge = 1024;

void read_once(Stream& stream, Inbox& inbox, Pipe::Received& received) {
  std::array<std::byte, kScratchBytes> scratch;
  const std::span<std::byte> whole_room = inbox.room();
  const std::size_t room = std::min(whole_room.size(), kBytesPerTurn);
  std::size_t beyond = room < kScratchBytes ? kScratchBytes : kScratchBytesAfterLarge;
  if (room < whole_room.size()) beyond = 0;
  std::array<iovec, 2> pieces{{{whole_room.data(), room}, {scratch.data(), beyond}}};
  const auto size = stream.read(pieces);
  received.status = size.status();
  received.more = size.ok() && *size == room + beyond;
  if (!size.ok()) return;
  received.bytes += *size;
  inbox.filled(std::min(*size, room));
  Bytes input(scratch.data(), *size - std::min(*size, room));
  while (auto frame = inbox.next(input)) received.frames.push_back(std::move(*frame));
}

}  // namespace

Pipe::Received Pipe::read() {
  Received received;
  for (int reads = 0; reads < kReadsPerTurn && received.bytes < kBytesPerTurn; ++reads) {
    read_once(*stream, inbox, received);
    if (!received.more || inbox.malformed()) break;
  }
  return received;
}

}  // namespace tarn::net
