// What the `tarn` command asks of a node.
#pragma once

#include <string>
#include <vector>

#include "net/transport.hpp"
#include "node/worker_protocol.hpp"
#include "placement/health.hpp"
#include "store/catalog/records.hpp"
#include "store/server/protocol.hpp"

namespace tarn::node {

struct WorkerStatus {
  ProgramId program{};
  std::string label;
  std::string user;
  Activity activity;  // Its text is only for its own user and the operator.
  std::int32_t pid = 0;
  std::uint64_t memory_bytes = 0;
  double processor_seconds = 0;
  bool stalled = false;  // It neither answers its node nor tries to run.
  ProgramClass program_class = ProgramClass::kNormal;
  bool is_idle = false;
  std::string hindrance;  // As in Standing.
  TARN_FIELDS(program, label, user, activity, pid, memory_bytes, processor_seconds, stalled,
              program_class, is_idle, hindrance)
};

struct NodeStatus {
  std::int32_t pid = 0;
  std::uint32_t uptime_s = 0;
  std::uint32_t threads = 0;
  bool confines_workers = false;
  std::vector<WorkerStatus> workers;
  server::NodeStatus store;
  double processor_seconds = 0;  // Its own, without its workers'.
  std::vector<net::Unreachable> unreachable;
  bool cut_off = false;  // From all its peers.
  placement::Measurements measurements;
  placement::Health health;  // Its view of the whole cluster.
  net::Traffic sent;
  std::string worker_trouble;  // Why it failed to start a worker, unless it has started one since.
  TARN_FIELDS(pid, uptime_s, threads, confines_workers, workers, store, processor_seconds,
              unreachable, cut_off, measurements, health, sent, worker_trouble)
};

// Fails with kBusy while the node is reading its disk.
struct GetStatus {
  static constexpr net::Method kMethod = 510;
  static constexpr net::Lane kLane = net::Lane::kControl;
  TARN_FIELDS()
  using Reply = NodeStatus;
};

// The newest map that the node has heard of. It needs no majority.
struct GetKnownMap {
  static constexpr net::Method kMethod = 511;
  static constexpr net::Lane kLane = net::Lane::kControl;
  TARN_FIELDS()
  using Reply = catalog::ClusterMap;
};

// Ends the program's workers, and refuses it more. Only its user and the operator may.
struct CancelProgram {
  static constexpr net::Method kMethod = 512;
  static constexpr net::Lane kLane = net::Lane::kControl;
  ProgramId program{};
  TARN_FIELDS(program)
  using Reply = Nothing;
};

// A node whose store has been deleted or replaced ends instead of answering. It would notice by
// itself within a second.
struct CheckFolder {
  static constexpr net::Method kMethod = 513;
  static constexpr net::Lane kLane = net::Lane::kControl;
  TARN_FIELDS()
  using Reply = Nothing;
};

}  // namespace tarn::node
