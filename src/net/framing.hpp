// Turns frames into the pieces of a gather write, and received bytes back into frames.
#pragma once

#include <sys/uio.h>

#include <deque>
#include <memory>
#include <optional>
#include <span>

#include "net/frame.hpp"

namespace tarn::net {

class Outbox {
 public:
  void push(const Header& header, Payload payload);

  bool empty() const { return frames_.empty(); }
  std::size_t bytes() const { return bytes_; }

  // Points the first of `pieces` at the next bytes to send, up to `max_bytes` of them.
  struct Batch {
    std::span<iovec> pieces;
    std::size_t bytes = 0;
  };
  Batch peek(std::span<iovec> pieces, std::size_t max_bytes) const;
  void consume(std::size_t bytes);

 private:
  struct Entry {
    Header header;
    Payload payload;
  };

  std::deque<Entry> frames_;
  std::size_t sent_ = 0;  // Of the first frame.
  std::size_t bytes_ = 0;
};

struct Frame {
  Header header;
  Buffer payload;
};

// Gives each payload a buffer of its own, into which a large one is received directly.
class Inbox {
 public:
  // The part of the present payload that has not arrived. Report what is read into it to filled().
  std::span<std::byte> room() const;
  void filled(std::size_t bytes) { payload_filled_ += bytes; }

  // Takes bytes from the front of `input` until a frame is whole, or there are no more.
  std::optional<Frame> next(Bytes& input);

  // Whether a header was met that no Tarn process sends. No frame follows it.
  bool malformed() const { return malformed_; }

 private:
  Header header_;
  std::size_t header_filled_ = 0;
  std::shared_ptr<std::byte> payload_;
  std::size_t payload_filled_ = 0;
  bool malformed_ = false;
};

}  // namespace tarn::net
