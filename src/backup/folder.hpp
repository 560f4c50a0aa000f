// The folder that holds a cluster's backups.
//
//   manifests/N          backup N; or an empty folder, which keeps N from ever being finished
//   data/N/by-TOKEN/     says which attempt has the number
//   data/N/pulse         keeps changing while that runs
//   data/N/GROUP/TOKEN   the packs and indices that it wrote, which later backups may use too
//
// It takes no lock, and needs only mkdir and rename to be atomic.
#pragma once

#include "backup/protocol.hpp"
#include "base/os/file.hpp"

namespace tarn::backup {

// Its members block, and any thread may call them. Faults name the file. kCorrupt means that it is
// missing, or is not what was written.
class Folder {
 public:
  explicit Folder(os::Path root) : root_(std::move(root)) {}

  // As in the orders of the same names.
  Result<order::Survey::Reply> survey(bool takes_pulse) const;
  Result<std::set<Number>> begin(const order::Attempt& attempt) const;
  Status pulse(const order::Attempt& attempt) const;
  Status finish(const order::Attempt& attempt, const Blobs& manifest) const;
  Status give_up(const order::Attempt& attempt) const;
  Result<std::uint64_t> prune(const order::Prune& order) const;

  // Fails unless this is the very folder in which the attempt began.
  Status check_begun(const order::Attempt& attempt) const;
  // The file is durable on return.
  Result<FileId> write(Number backup, GroupId group, const Blobs& blobs) const;

  Result<Manifest> read_manifest(Number backup) const;
  Result<BlockIndex> read_index(const FileId& file) const;
  // Gives the blobs at these positions, or else all.
  Result<Blobs> read(const FileId& file, const std::vector<std::uint32_t>& positions = {}) const;
  Status check_size(const FileId& file) const;

 private:
  os::Path manifest_of(Number backup) const;
  os::Path data_of(Number backup) const;
  os::Path claim_of(const order::Attempt& attempt) const;
  os::Path path_of(const FileId& file) const;
  // Afterwards the backup is either complete, or never will be. Gives which.
  Result<bool> settle(Number backup) const;
  bool has_pulse(Number backup) const;

  os::Path root_;
};

}  // namespace tarn::backup
