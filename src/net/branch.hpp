// The message by which a node is asked to make some of call_each's calls.
#pragma once

#include <vector>

#include "net/frame.hpp"

namespace tarn::net {

struct Branch {
  static constexpr Method kMethod = kBranch;
  static constexpr Lane kLane = Lane::kControl;  // Unless a leaf is bulk.

  struct Leaf {
    Address to;
    Method method = 0;
    Lane lane{};
    std::vector<std::uint32_t> pieces;  // Positions in `buffers`.
    TARN_FIELDS(to, method, lane, pieces)
  };

  struct Outcome {
    Status status;
    Buffer reply;
    TARN_FIELDS(status, reply)
  };

  std::int64_t patience_ns = 0;
  std::int64_t timeout_ns = 0;
  std::vector<Buffer> buffers;
  std::vector<Leaf> leaves;
  TARN_FIELDS(patience_ns, timeout_ns, buffers, leaves)
  using Reply = std::vector<Outcome>;
};

}  // namespace tarn::net
