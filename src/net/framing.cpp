#include "net/framing.hpp"

#include <algorithm>

#include "base/buffer_pool.hpp"
#include "net/sockets.hpp"

namespace tarn::net {
namespace {

bool is_well_formed(const Header& header) {
  return header.payload_bytes <= kMaxPayloadBytes && header.kind >= FrameKind::kRequest &&
         header.kind <= FrameKind::kGoodbye && header.role <= Caller::Role::kNode;
}

std::size_t move_bytes(Bytes& from, std::span<std::byte> to) {
  const std::size_t size = std::min(from.size(), to.size());
  std::copy_n(from.data(), size, to.data());
  from = from.subspan(size);
  return size;
}

}  // namespace

void Outbox::push(const Header& header, Payload payload) {
  Entry& entry = frames_.emplace_back(Entry{header, std::move(payload)});
  entry.header.payload_bytes = 0;
  std::size_t largest = 0;
  for (const Buffer& piece : entry.payload) {
    if (piece.size() > largest) entry.header.largest_piece_at = entry.header.payload_bytes;
    largest = std::max(largest, piece.size());
    entry.header.payload_bytes += piece.size();
  }
  bytes_ += sizeof header + entry.header.payload_bytes;
}

Outbox::Batch Outbox::peek(std::span<iovec> pieces, std::size_t max_bytes) const {
  std::size_t count = 0;
  std::size_t total = 0;
  std::size_t skip = sent_;
  const auto add = [&](Bytes bytes) {
    const std::size_t skipped = std::min(skip, bytes.size());
    const std::size_t size = std::min(bytes.size() - skipped, max_bytes - total);
    skip -= skipped;
    total += size;
    if (size > 0) pieces[count++] = {const_cast<std::byte*>(bytes.data()) + skipped, size};
    return count < pieces.size() && total < max_bytes;
  };
  for (const Entry& frame : frames_) {
    if (!add(std::as_bytes(std::span(&frame.header, 1))) ||
        !std::ranges::all_of(frame.payload, add, &Buffer::bytes)) {
      break;
    }
  }
  return {pieces.first(count), total};
}

void Outbox::consume(std::size_t bytes) {
  bytes_ -= bytes;
  sent_ += bytes;
  while (!frames_.empty()) {
    const std::size_t size = sizeof(Header) + frames_.front().header.payload_bytes;
    if (sent_ < size) return;
    sent_ -= size;
    frames_.pop_front();
  }
}

std::span<std::byte> Inbox::room() const {
  if (!payload_) return {};
  return std::span(payload_.get(), header_.payload_bytes).subspan(payload_filled_);
}

std::optional<Frame> Inbox::next(Bytes& input) {
  if (header_filled_ < sizeof header_) {
    const auto header_bytes = std::as_writable_bytes(std::span(&header_, 1));
    header_filled_ += move_bytes(input, header_bytes.subspan(header_filled_));
    if (header_filled_ < sizeof header_) return std::nullopt;
    malformed_ = !is_well_formed(header_);
    if (!malformed_ && header_.payload_bytes > 0) {
      payload_ = take_buffer(header_.payload_bytes, header_.largest_piece_at);
    }
  }
  if (malformed_) return std::nullopt;
  payload_filled_ += move_bytes(input, room());
  if (payload_filled_ < header_.payload_bytes) return std::nullopt;
  header_filled_ = 0;
  const Bytes bytes(payload_.get(), std::exchange(payload_filled_, 0));
  return Frame{header_, Buffer(std::move(payload_), bytes)};
}

}  // namespace tarn::net
