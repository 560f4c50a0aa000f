// Bounds the uploads that a node has read and not yet answered, however many programs send them.
//
// Past the bound it stops reading their senders' bulk links. That can't deadlock, as an upload
// waits only for disks and for other nodes.
#pragma once

#include <deque>
#include <memory>

#include "net/link.hpp"
#include "net/weakly.hpp"

namespace tarn::net {

class Intake {
 public:
  // `memory_bytes` is the node's, or 0 if it has no limit.
  explicit Intake(std::uint64_t memory_bytes);

  std::size_t most_bytes() const { return most_bytes_; }
  // Counts a request that came over `link`, until the result is called or dropped.
  Responder count(Link& link, std::size_t bytes, Responder respond);

 private:
  void release(std::size_t bytes);

  std::size_t most_bytes_;
  std::size_t bytes_ = 0;
  std::deque<std::weak_ptr<Link>> held_;
  Lifetime lifetime_;
};

}  // namespace tarn::net
