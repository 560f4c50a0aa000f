// A child process that is watched from the event loop.
#pragma once

#include <sys/types.h>

#include <functional>
#include <memory>
#include <string>

#include "base/os/process.hpp"
#include "net/event_loop.hpp"

namespace tarn::node {

struct Ending {
  int wait_status = 0;
  std::string last_words;  // The end of what it wrote to its standard error.
};

// Makes this process reap what its children leave behind, such as a worker's keeper. Until that is
// reaped its Landlock rules keep the space of deleted files, and init may be slow. Call it once,
// before the loop runs, in a process that starts all its children with start_child().
void adopt_orphans(net::EventLoop& loop);

// Starts the program with its standard error captured, and calls `on_end` on the loop once it has
// ended. Until then its process ID can't be reused, and so is safe to signal.
Result<pid_t> start_child(net::EventLoop& loop, os::Launch launch,
                          std::function<void(const Ending&)> on_end);

}  // namespace tarn::node
