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

// Starts the program with its standard error captured, and calls `on_end` on the loop once it has
// ended. Until then its process ID can't be reused, and so is safe to signal.
Result<pid_t> start_child(net::EventLoop& loop, os::Launch launch,
                          std::function<void(const Ending&)> on_end);

}  // namespace tarn::node
