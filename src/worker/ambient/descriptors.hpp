// A descriptor that main opened means something else in a worker, such as one of its connections.
// So a body may use only those that bodies on its thread, or their threads, have made in this
// launch.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <mutex>

namespace tarn::ambient {

// Those that may be used.
class Descriptors {
 public:
  // Null unless this thread runs a body, or a body has started it.
  static Descriptors* current();

  void note_opened(int descriptor);
  void note_closed(int descriptor);
  // If not, it fails the body and sets errno.
  bool check(int descriptor);

 private:
  std::mutex mutex_;
  absl::flat_hash_set<int> opened_;
};

// In a worker, before any body runs: watches the calls that the executable and its own libraries
// make.
void redirect_descriptor_calls();

// While such a call is being passed on, the code that made it. A function that is interposed too
// must take this for its caller.
[[gnu::tls_model("initial-exec")]] extern constinit thread_local const void* redirected_caller;

}  // namespace tarn::ambient
