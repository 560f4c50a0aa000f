// The programs that a node has been sent, kept on disk by digest.
#pragma once

#include <map>
#include <memory>
#include <utility>
#include <vector>

#include "base/os/file.hpp"
#include "base/scheduler.hpp"
#include "node/worker_protocol.hpp"
#include "store/storage/stopwatch.hpp"

namespace tarn::node {

// Used on the scheduler's loop, and must outlive its last task.
class ExecutableCache {
 public:
  // The file stays for as long as a copy of this is held, unless it is found to be damaged.
  using Executable = std::shared_ptr<const os::Path>;

  // Its files in `folder` get numbers above `used`. Beyond `limit_bytes`, the executables that
  // nobody holds are deleted, least recently used first.
  ExecutableCache(Scheduler& scheduler, os::Path folder, std::uint64_t limit_bytes,
                  std::uint64_t used = 0)
      : scheduler_(scheduler), folder_(std::move(folder)), limit_bytes_(limit_bytes), uses_(used) {}

  // So that a disk which hangs is noticed though the store is idle.
  void time_with(std::shared_ptr<storage::Stopwatch> watch) { watch_ = std::move(watch); }

  // Users don't share entries, so that knowing a digest doesn't let one run another's program.
  // A cached file is read and checked each time, and counts as not cached if it has changed.
  //   kNotFound: it is not cached, and `contents` is empty.
  //   kInvalid:  `contents` don't have that digest.
  void get(const std::string& user, const Digest& digest, Buffer contents, Done<Executable> done);

 private:
  using Key = std::pair<std::string, Digest>;
  struct Entry {
    Executable file;
    std::uint64_t size = 0;
    std::uint64_t last_use = 0;
    std::vector<Done<Executable>> waiting;  // Not empty until the file is written.
  };

  void hand_out(const Key& key, Buffer contents, Done<Executable> done);
  void finish(const Key& key, const Status& written);
  void evict();
  void forget(const Key& key);

  Scheduler& scheduler_;
  os::Path folder_;
  std::uint64_t limit_bytes_;
  std::map<Key, Entry> entries_;
  std::uint64_t uses_;
  std::shared_ptr<storage::Stopwatch> watch_ = std::make_shared<storage::Stopwatch>();
};

Digest digest_of(Bytes contents);

}  // namespace tarn::node
