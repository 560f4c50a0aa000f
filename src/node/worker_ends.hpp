// Who ended a worker. That decides whether it counts against the loop that it was running.
#pragma once

#include <array>
#include <csignal>
#include <cstdint>

namespace tarn::node {

// With which people and systems end or pause a process. A worker can't send itself these.
inline constexpr std::array kOutsidersSignals{SIGKILL, SIGTERM, SIGINT,  SIGHUP,
                                              SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU};

// How many processes this machine's kernel has killed for lack of memory.
std::uint64_t oom_kills();

}  // namespace tarn::node
