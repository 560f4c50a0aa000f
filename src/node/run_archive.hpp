// The records of runs that one node keeps: a file for each, in bounded space.
#pragma once

#include "base/os/file.hpp"
#include "history/protocol.hpp"

namespace tarn::node {

// It waits for the disk, but never syncs. One thread at a time may use it.
class RunArchive {
 public:
  static constexpr std::uint64_t kUsualBytes = std::uint64_t{64} << 20;

  explicit RunArchive(os::Path folder, std::uint64_t most_bytes = kUsualBytes)
      : folder_(std::move(folder)), most_bytes_(most_bytes) {}

  // It makes room at the cost of whoever has most: first by user, and then by program.
  Status keep(const history::KeptRun& run);
  std::vector<history::KeptRun> list(const history::ListRuns& wanted);
  Result<history::KeptRun> get(const std::string& user, std::uint64_t id) const;

 private:
  struct Entry {
    history::KeptRun run;  // Without its body.
    std::uint64_t bytes = 0;
  };

  os::Path file_of(const std::string& user, std::uint64_t id) const;
  void load();
  void note(history::KeptRun run);
  void drop_one();

  const os::Path folder_;
  const std::uint64_t most_bytes_;
  bool is_loaded_ = false;
  std::map<os::Path, Entry> entries_;
  std::uint64_t bytes_ = 0;
};

}  // namespace tarn::node
