// Old versions are charged to the snapshots that keep them, which give way when a disk is full.
#pragma once

#include <string>

#include "base/program_class.hpp"
#include "net/transport.hpp"

namespace tarn::blocks {

// A client whose snapshots keep old versions on one node.
struct Reader {
  std::uint64_t holder = 0;  // As in Renew.
  std::string user;
  ProgramClass program_class = ProgramClass::kNormal;
  std::uint32_t age_s = 0;
  std::uint64_t bytes = 0;  // Other readers may keep the same ones.
  TARN_FIELDS(holder, user, program_class, age_s, bytes)
};

// From a client whose write was refused for lack of disk, to every node. One that has lately been
// full takes the snapshots from up to `readers` other clients of no higher class: the lowest class
// first, and then the oldest. It spares those of the same user and class. Their next Renew fails
// with kSnapshotLost, and says why.
struct FreeSpace {
  static constexpr net::Method kMethod = 360;
  static constexpr net::Lane kLane = net::Lane::kControl;
  std::uint64_t holder = 0;
  ProgramClass program_class = ProgramClass::kNormal;
  std::uint32_t readers = 1;
  TARN_FIELDS(holder, program_class, readers)
  using Reply = bool;  // Whether it took any.
};

}  // namespace tarn::blocks
