// Who ended a worker. That decides whether it counts against the loop that it was running.
#pragma once

#include <array>
#include <csignal>
#include <cstdint>
#include <string_view>

#include "base/status.hpp"

namespace tarn::node {

// With which people and systems end or pause a process. A worker can't send itself these.
inline constexpr std::array kOutsidersSignals{SIGKILL, SIGTERM, SIGINT,  SIGHUP,
                                              SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU};

// How many processes this machine's kernel has killed for lack of memory.
std::uint64_t oom_kills();

// The message of a kNoWorker fault starts so if the worker brought its end about: it exited,
// crashed, or took too much of something. Nothing but the message passes through the network's
// part.
inline constexpr std::string_view kOwnFailure = "a worker has failed: ";

inline bool is_own_failure(const Status& status) {
  return status.code == Code::kNoWorker && status.message.starts_with(kOwnFailure);
}

// Somebody killed it, or its node has restarted or lost the program's connection. A worker whose
// sockets closed before its node knew why is neither this nor a failure of its own.
inline bool is_ended_from_outside(const Status& status) {
  return status.code == Code::kNoWorker && !is_own_failure(status) &&
         status.message.find(" has ended: ") == std::string::npos;
}

}  // namespace tarn::node
