// Suspends and resumes bodies. A thread's fibers all run on one large stack, and a suspended one is
// just a copy of the few hundred bytes that it was using. So they cost no mappings, and resume in
// memory order.
#pragma once

#include <pthread.h>

#include <cstddef>
#include <cstdint>
#include <cstring>
#include <memory>
#include <utility>

#include "worker/diagnostics/backtrace.hpp"

namespace tarn::worker {

inline constexpr std::size_t kBodyStackBytes = std::size_t{8} << 20;
// A body may crash while it holds the allocator's lock. An alarm then ends the worker.
inline constexpr unsigned kRecoverySeconds = 2;

// Suspended fibers, oldest first.
class Parked {
 public:
  Parked() = default;
  Parked(Parked&& other) noexcept { *this = std::move(other); }
  Parked& operator=(Parked&& other) noexcept;
  ~Parked();

  std::size_t count() const { return count_; }

 private:
  friend class Fibers;
  struct Chunk;

  Chunk* oldest_ = nullptr;
  Chunk* newest_ = nullptr;
  std::size_t count_ = 0;
};

// One thread's. It must be made on that thread.
class Fibers {
 public:
  enum class Ending : std::uint8_t { kFinished, kSuspended, kCrashed };
  struct Crash {
    int signal = 0;
    const void* address = nullptr;
    bool stack_overflow = false;
    const char* cause = nullptr;  // If it was foretold.
    diagnostics::Backtrace backtrace;
  };

  Fibers();
  ~Fibers();

  // From the thread's own stack: runs a fiber until it stops. `entry` must end with finish().
  Ending start(void (*entry)(void*), void* argument);
  // Likewise for the oldest of `parked`, in which suspend() returns `value`.
  Ending resume(Parked& parked, const void* value);
  const Crash& last_crash() const { return crash_; }
  // The memory that suspended fibers hold.
  static std::size_t parked_bytes();
  static bool is_on_fiber();  // Any thread may ask this about itself.
  // Ends another thread's fiber as if it had crashed so.
  static void interrupt(pthread_t thread, Crash& crash);

  // From a fiber.
  const void* suspend(Parked& into);
  [[noreturn]] void finish();

 private:
  struct Switch;
  template <class Enter>
  Ending run(Enter enter);
  [[noreturn]] void leave(Ending ending);
  void park(const std::byte* bottom);

  std::byte* mapping_;
  std::byte* top_;
  const bool has_code_;  // The stack may hold some.
  // Where each stack was left. The first is null while no fiber runs.
  void* scheduler_ = nullptr;
  void* fiber_ = nullptr;
  Parked* parking_ = nullptr;
  Ending ending_ = Ending::kFinished;
  Crash crash_;
  bool is_tracing_ = false;
};

}  // namespace tarn::worker
