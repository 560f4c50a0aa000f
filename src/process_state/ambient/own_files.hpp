// The files that bodies keep in their worker's $TMPDIR. One that could outlast its iteration has
// the loop run in the program.
#pragma once

#include <atomic>
#include <mutex>
#include <set>
#include <string>

#include "base/status.hpp"

namespace tarn::ambient {

// The worker keeps time zones in files whose names begin so.
inline constexpr std::string_view kZoneFilePrefix = "tarn-zone-";

// Whether a call that fails with this errno might have worked on another node.
bool is_disk_fault(int error);
// In place of an errno, for an error that may as well be the body's own.
inline constexpr int kDoubtfulFault = -1;
// For a launch whose body has met one. Whatever that went on to compute counts for nothing. A
// doubtful one has Reason::kMustBeSerial, for when no other node does better.
Status failed_disk(int error, bool is_doubtful = false);

// What the bodies of one thread and launch, and their threads, have done there.
class OwnFileUses {
 public:
  // No other iteration can come upon a file with a new name, as from mkstemp, so one that is
  // removed again may be used in parallel.
  void note_unique(const char* path);
  bool forget_unique(const char* path);  // Gives whether it was one.
  void note_shared();                    // For a thread that has no Ambient to tell.
  // Whether either kind could be there for another iteration.
  bool may_share() const;

  void note_disk_fault(int error) { disk_fault_ = error; }
  int disk_fault() const { return disk_fault_; }  // Or 0.

 private:
  mutable std::mutex mutex_;
  std::set<std::string> unique_;
  bool has_shared_ = false;
  std::atomic<int> disk_fault_ = 0;
};
inline constexpr const char* kSharesFile =
    "the body uses a file in $TMPDIR, which the next iteration could read. Keep that data in "
    "memory";

}  // namespace tarn::ambient
