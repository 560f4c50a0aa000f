// The writes of a loop that has run in the program. It never runs again, so its step keeps them for
// a replay: in memory, and on this machine's disk once the program's take too much of that.
#pragma once

#include <variant>
#include <vector>

#include "worker/workspace/spill_file.hpp"
#include "worker/workspace/write_set.hpp"

namespace tarn::loops {

class KeptWrites {
 public:
  using Batch = std::vector<workspace::BlockWrites>;

  // `memory_bytes` is for all that are alive together.
  explicit KeptWrites(std::size_t memory_bytes) : memory_bytes_(memory_bytes) {}
  KeptWrites(const KeptWrites&) = delete;
  ~KeptWrites();

  Status add(const Batch& batch);

  std::size_t batches() const { return kept_.size(); }
  Result<Batch> batch(std::size_t number) const;

 private:
  const std::size_t memory_bytes_;
  std::vector<std::variant<Buffer, workspace::SpillFile::Spilled>> kept_;
};

}  // namespace tarn::loops
