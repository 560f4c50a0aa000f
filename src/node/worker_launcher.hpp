// Decides what a worker process is given and what it may reach, and starts it.
#pragma once

#include <array>
#include <vector>

#include "node/child.hpp"
#include "node/worker_protocol.hpp"

namespace tarn::node {

struct WorkerOptions {
  std::uint32_t threads = 1;
  std::uint64_t memory_bytes = 0;  // For the node and all its workers, or 0 for no limit.
  std::uint64_t disk_bytes = 0;
  // The operator is the only user. Their workers may read any file that is not hidden, have a
  // looser limit on memory, and run unconfined if the kernel can't confine them.
  bool one_user = false;
  os::Path prefix;                 // Has bin/tarn-confine, bin/tarn-worker and lib/libtarn.so.
  std::vector<os::Path> readable;  // Beyond the system's programs and libraries.
  std::vector<os::Path> hidden;    // The cluster's data and keys.
  // Rules for file processes, as in user_folders.hpp.
  std::vector<std::string> user_reads;
  std::vector<std::string> user_writes;
};

struct WorkerLaunch {
  net::Address address;
  bool trusted = false;  // It is the operator's, on a cluster of one user.
  os::Path executable;
  os::Path scratch;  // An empty folder for the worker alone.
  std::uint64_t allowance_bytes = 0;
  std::string addresses;  // As in StartWorker.
  int niceness = 0;       // Above its node's.
  std::string user;
  ProgramClass program_class = ProgramClass::kNormal;
};

struct StartedWorker {
  pid_t pid = 0;
  net::WorkerSockets sockets;  // The node's ends.
};

// Whether `path` is among the system's or Tarn's libraries, which every worker opens by itself
// unless they are hidden.
bool is_open_to_workers(const os::Path& prefix, const os::Path& path);

// The worker is killed if the calling thread ends. kDenied if it must be confined and can't be.
Result<StartedWorker> launch_worker(net::EventLoop& loop, const WorkerOptions& options,
                                    const WorkerLaunch& worker,
                                    std::function<void(const Ending&)> on_end);

}  // namespace tarn::node
