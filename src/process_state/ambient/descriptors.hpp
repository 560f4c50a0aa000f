// A descriptor that main opened means something else in a worker, such as one of its connections.
// So a body may use only those that bodies on its thread, or their threads, have made in this
// launch.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include <memory>
#include <mutex>
#include <optional>

#include "process_state/ambient/own_files.hpp"
#include "process_state/ambient/used_files.hpp"

namespace tarn::ambient {

// Those that a thread that runs bodies may use now. So may the threads that they start, which may
// serve many launches.
class Descriptors {
 public:
  // Not every closing is seen, so each has its file's identity. It is empty for a stream's whose
  // number the body lacks, and for what is no plain file or folder.
  using Identity = std::optional<std::pair<dev_t, ino_t>>;
  using Opened = absl::flat_hash_map<int, Identity>;

  static Descriptors& of_this_thread();
  // Null unless this thread runs a body, or a body has started it.
  static Descriptors* current();

  // Of the launch whose turn it is.
  void use(std::shared_ptr<Opened> opened, std::shared_ptr<FileLog> files,
           std::shared_ptr<OwnFileUses> own_files);
  std::shared_ptr<OwnFileUses> own_files();
  void note_disk_fault(int error) { own_files()->note_disk_fault(error); }
  void note_path(const char* path);
  void note_opened(int descriptor, bool is_streams = false);
  void note_number_given(int descriptor);  // The body has asked for a stream's.
  void note_closed(int descriptor);
  // If not, it fails the body and sets errno.
  bool check(int descriptor);
  // Whether a body has a file open by its number, which a static could carry out of the worker.
  bool has_open_file();
  // Notes the fault of any stream that a body has left open, whose errors nothing else will see.
  void check_abandoned_streams();
  bool has_any_open();  // Those of streams too.

 private:
  std::mutex mutex_;
  std::shared_ptr<Opened> opened_;
  std::shared_ptr<OwnFileUses> own_files_;
  std::shared_ptr<FileLog> files_;
};

// In a worker, before any body runs: watches the calls that the executable and its own libraries
// make.
void redirect_descriptor_calls();

// While such a call is being passed on, the code that made it. A function that is interposed too
// must take this for its caller.
[[gnu::tls_model("initial-exec")]] extern constinit thread_local const void* redirected_caller;

}  // namespace tarn::ambient
