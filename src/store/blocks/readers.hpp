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
  bool is_backup = false;
  TARN_FIELDS(holder, user, program_class, age_s, bytes, is_backup)
};

// From a client whose write was refused for lack of disk, to every node. One that has lately been
// full takes the snapshots from up to `readers` other clients of no higher class: the lowest class
// first, and then the oldest. Their next Renew fails with kSnapshotLost, and says why.
//
// Of the writer's class it spares those of the same user, and of users who keep less in all than
// one of those does. It doesn't spare a backup, which starts again by itself.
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
