// How a program gets its workers started, and how a worker learns where it is.
#pragma once

#include <array>
#include <optional>
#include <string>

#include "base/program_class.hpp"
#include "net/sockets.hpp"

namespace tarn::node {

using Digest = std::array<std::uint8_t, 32>;  // SHA-256.

// A worker is started with this variable set to a WorkerSetup, as hexadecimal of its wire form.
inline constexpr const char* kWorkerVariable = "TARN_WORKER";

struct WorkerSetup {
  net::Address address;
  std::uint32_t threads = 1;          // For bodies.
  std::uint64_t memory_bytes = 0;     // The node's, or 0 for no limit.
  std::uint64_t allowance_bytes = 0;  // This worker's share of it at first.
  std::uint64_t disk_bytes = 0;       // What it may spill to disk, or 0 for no limit.
  ProgramClass program_class = ProgramClass::kNormal;
  TARN_FIELDS(address, threads, memory_bytes, allowance_bytes, disk_bytes, program_class)
};

// The descriptors under which a worker inherits its ends of the sockets to its node.
inline constexpr int kControlSocket = 3;
inline constexpr int kBulkSocket = 4;
inline constexpr int kHandoverSocket = 5;

inline net::WorkerSockets inherited_sockets() {
  return {os::Descriptor(kControlSocket), os::Descriptor(kBulkSocket),
          os::Descriptor(kHandoverSocket)};
}

enum class Load : std::uint8_t {
  kIdle,   // No step is open. The node may end the worker, and expects no more KeepWorker.
  kLight,  // It has had its workers work for only a moment, and they are never held back.
  kHeavy,
};

// What a program asks of a node. The node lowers a class that its user has not been granted.
struct Demand {
  ProgramClass program_class = ProgramClass::kNormal;
  Load load = Load::kLight;
  std::uint64_t ticket = 0;       // Its place in the queue for memory: microseconds since 1970.
  bool may_be_preempted = false;  // A replay would be cheap.
  TARN_FIELDS(program_class, load, ticket, may_be_preempted)
};

// What it gets.
struct Standing {
  std::string hindrance;  // Why it gives way to others, in words. Empty if it doesn't.
  bool awaits_memory = false;
  // Set if others wait for its memory: after how many seconds of work it is to take a new ticket.
  std::optional<std::uint32_t> turn_s;
  TARN_FIELDS(hindrance, awaits_memory, turn_s)
};

// Starts the program's worker, unless it is running. The reply comes once it can be called. This
// and KeepWorker fail with kDenied once the program has been cancelled: it should then give up.
// Whatever keeps this node from starting it, the fault has the reason kCannotStart.
//
// A worker runs in a folder of its own, which is also $TMPDIR and the only place where it can
// write. It can't open sockets or start processes (confinement.cpp lists its system calls).
struct StartWorker {
  static constexpr net::Method kMethod = 500;
  static constexpr net::Lane kLane = net::Lane::kBulk;
  ProgramId program{};
  std::string label;  // The program's name, for `tarn status`.
  std::optional<Digest>
      digest;             // Of the executable. Without one, the node runs its own tarn-worker.
  Buffer executable;      // If empty and the node has not cached it, the reply is kNotFound.
  std::string addresses;  // The caller's, which the worker takes too.
  Demand demand;
  std::uint64_t set = 0;  // Other messages give address_of_set() in place of the program's ID.
  TARN_FIELDS(program, label, digest, executable, addresses, demand, set)
  using Reply = Nothing;
};

// Fails as StartWorker would if the program has been cancelled.
struct CheckCancelled {
  static constexpr net::Method kMethod = 504;
  static constexpr net::Lane kLane = net::Lane::kControl;
  ProgramId program{};  // Its ID, whichever set of workers it has.
  TARN_FIELDS(program)
  using Reply = Nothing;
};

// What a program is doing, for `tarn status` and `tarn top`.
struct Activity {
  std::string text;  // The running loop and its decisions.
  // Where the `on` calls of its finished loops ran.
  std::uint64_t local = 0;
  std::uint64_t fetched = 0;
  std::uint64_t shipped = 0;
  TARN_FIELDS(text, local, fetched, shipped)
};

// Sent twice a second. A node ends a worker that goes a few seconds without one, unless
// its program is idle. Fails with kNoWorker, saying how it ended, if there is no worker.
struct KeepWorker {
  static constexpr net::Method kMethod = 501;
  static constexpr net::Lane kLane = net::Lane::kControl;
  ProgramId program{};
  Activity activity;
  Demand demand;
  TARN_FIELDS(program, activity, demand)
  struct Reply {
    bool is_of_use = true;   // Not while it is stalled, or its node is cut off from the others.
    bool is_paused = false;  // Somebody else has stalled it.
    Standing standing;
    TARN_FIELDS(is_of_use, is_paused, standing)
  };
};

// From a node to its worker: the share of the node's memory that the process is to keep within,
// or 0 for no limit; and the part of the time for which its loops and saves may go on.
struct SetAllowance {
  static constexpr net::Method kMethod = 509;
  static constexpr net::Lane kLane = net::Lane::kControl;
  std::uint64_t bytes = 0;
  double pace = 1;
  TARN_FIELDS(bytes, pace)
  using Reply = Nothing;
};

// From a worker to its node: the nanoseconds that a byte takes on its share of the machine's link,
// or 0 if that has not been measured.
struct GetLinkRate {
  static constexpr net::Method kMethod = 573;
  static constexpr net::Lane kLane = net::Lane::kControl;
  TARN_FIELDS()
  using Reply = double;
};

// From a node to its worker: whether a loop or a step is open there, which its end would undo.
struct HasWork {
  static constexpr net::Method kMethod = 519;
  static constexpr net::Lane kLane = net::Lane::kControl;
  TARN_FIELDS()
  using Reply = bool;
};

struct StopWorker {
  static constexpr net::Method kMethod = 502;
  static constexpr net::Lane kLane = net::Lane::kControl;
  ProgramId program{};
  TARN_FIELDS(program)
  using Reply = Nothing;
};

}  // namespace tarn::node
