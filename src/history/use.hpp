// What the time of a worker's threads can go to.
#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>

namespace tarn::history {

// Stored records number these, so a new one comes last.
enum class Use : std::uint8_t {
  kComputing,
  kEncoding,
  kCore,     // Ready to run, with no core to run on.
  kBlocked,  // In the middle of computing: by a lock, a page fault, a body's own wait, or the host.
  kStopped,  // With the whole process.
  kTurn,     // Its node has given the time to other programs.
  kDisk,
  kStore,
  kPeers,    // For other workers' blocks, halos, elements or answers to calls.
  kCredit,   // For what it has sent to arrive.
  kRecords,  // For others to send it more, as they then did.
  kPlan,     // For the caller to let a pass over the disk begin.
  kUploading,
  kLaunch,  // For the order to begin.
  kNothing,
};
inline constexpr std::size_t kUses = static_cast<std::size_t>(Use::kNothing) + 1;

// Put one around anything for which a worker's thread sleeps. It makes no system call.
class Waiting {
 public:
  explicit Waiting(Use use) { present.store(use, std::memory_order_relaxed); }
  Waiting(const Waiting&) = delete;
  ~Waiting() {
    present.store(Use::kComputing, std::memory_order_relaxed);
    total += std::chrono::steady_clock::now() - began_;
  }

  // Of this thread. Others may read the first.
  [[gnu::tls_model("initial-exec")]] static constinit inline thread_local std::atomic<Use>
      present{};
  [[gnu::tls_model(
      "initial-exec")]] static constinit inline thread_local std::chrono::nanoseconds total{};

 private:
  const std::chrono::steady_clock::time_point began_ = std::chrono::steady_clock::now();
};

}  // namespace tarn::history
