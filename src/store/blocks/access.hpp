// What a request needs of a group, and so what can be in its way.
#pragma once

#include <optional>
#include <vector>

#include "store/blocks/records.hpp"

namespace tarn::blocks {

struct Footprint {
  BlockSets reads;
  BlockSets writes;
  TARN_FIELDS(reads, writes)
};

// Whether either writes a block that the other reads or writes.
bool collide(const Footprint& a, const Footprint& b);

void add_written_blocks(const std::vector<ArrayWrites>& writes, BlockSets& blocks);

struct Access {
  std::optional<CallId> call;  // Reads have none.
  Footprint footprint;
  std::optional<CallId> locks;   // The caller's own.
  std::vector<ArrayId> to_lock;  // In order.
  bool prepares = false;         // Whether it goes on to hold its footprint.
  std::vector<CallId> own;       // Earlier transactions of its caller, which it follows.
};

Access access_of(const ElementOp& op, const CallId& call);

enum class Obstacle : std::uint8_t { kNone, kLock, kPrepared };

}  // namespace tarn::blocks
