// The part of a link that moves bytes. It knows no loop, so any one thread may take its turn.
#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>

#include "net/framing.hpp"
#include "net/stream.hpp"

namespace tarn::net {

// What one link may move in one turn, so that bulk traffic can't hold up control traffic.
inline constexpr std::size_t kBytesPerTurn = std::size_t{576} << 10;

struct Pipe {
  struct Received {
    absl::InlinedVector<Frame, 2> frames;
    std::size_t bytes = 0;
    bool more = false;  // The turn ended before the bytes did.
    Status status;      // Of the stream, after those frames.
  };
  Received read();

  std::unique_ptr<Stream> stream;
  Inbox inbox;
  // The loop may push frames while another thread writes the pieces that it peeked at.
  Outbox outbox;
};

}  // namespace tarn::net
