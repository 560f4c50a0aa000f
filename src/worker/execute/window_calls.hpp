// Most calls that went to their data read only the block that they name. Each is first tried in a
// version of its body that knows no other, and that the compiler can therefore make much tighter.
// If it strays, it starts again.
#pragma once

#include <absl/container/node_hash_map.h>

#include "worker/launch/launch.hpp"

namespace tarn::worker {

class ThreadScheduler;

// Its members are for a fiber.
class WindowCalls {
 public:
  explicit WindowCalls(ThreadScheduler& thread) : thread_(thread) {}

  // False if the call has still to be made, in the general version.
  bool try_call(const detail::Kernel& kernel, const workspace::BlockKey& key,
                const std::byte* packed);

  // As their namesakes in detail.
  void examine_window(const void* return_address);
  [[noreturn]] void leave_window();

 private:
  struct WindowUse {
    bool allowed = false;
    bool is_traceable = false;
    std::uint64_t tries = 0;
    std::uint64_t strays = 0;
  };

  bool run_version(void (*call)(const std::byte*), const std::byte* packed);
  bool try_unchecked(const detail::WindowCalls& calls, WindowUse& use, const std::byte* packed);

  ThreadScheduler& thread_;
  absl::node_hash_map<const detail::Kernel*, WindowUse> uses_;
  WindowUse* examined_ = nullptr;
  BlockNumber block_ = 0;  // Of Context::window.
};

}  // namespace tarn::worker
