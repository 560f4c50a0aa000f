// A folder of backups, as one order finds it. paths.hpp shows what it holds. It takes no lock, and
// needs only mkdir, rmdir and rename to be atomic.
#pragma once

#include "backup/files.hpp"
#include "backup/pack.hpp"
#include "backup/protocol.hpp"

namespace tarn::backup {

// Its members block, and any thread may call them. Faults name the file. kCorrupt means that it is
// missing, or is not what was written.
class Folder {
 public:
  // Fails unless it has this identity, or that is 0. kNotFound if then there is no such folder.
  static Result<Folder> open(const os::Path& root, std::uint64_t identity);

  // As in the orders of the same names.
  Result<order::Survey::Reply> survey(bool takes_pulse) const;
  Result<order::Survey::Reply> begin(const order::Attempt& attempt) const;
  Status pulse(const order::Attempt& attempt) const;
  Status finish(const order::Attempt& attempt, const Blobs& manifest) const;
  Status note_heir(const Heir& heir) const;
  order::ReadManifest::Reply read_manifest(Number backup) const;
  // These two are in deleting.cpp.
  Status give_up(const order::Attempt& attempt) const;
  Result<std::uint64_t> prune(const order::Prune& order) const;

  // Fails unless this is the very folder in which the attempt began, and that can still finish.
  Status check_begun(const order::Attempt& attempt) const;
  // The file is durable on return.
  Result<FileId> write(const order::Attempt& attempt, GroupId group, const Blobs& blobs) const;
  // The same, with a twin.
  Result<FileId> write_twice(const order::Attempt& attempt, GroupId group,
                             const Blobs& blobs) const;
  bool has_twin(const FileId& file) const;
  // Fails unless both are whole, or the file is and its format has no twins.
  Status check_twins(const FileId& file) const;

  // These two take from the twin what the file lacks.
  Result<Blobs> read(const FileId& file) const;
  Result<BlockIndex> read_index(const FileId& file, const ArrayFilter& wanted = nullptr) const;
  Result<Pack> open_pack(const FileId& file) const;
  Status check(const FileId& file, bool only_size) const;

 private:
  explicit Folder(Tree tree) : tree_(std::move(tree)) {}

  // 0 if it has none.
  Result<std::uint64_t> identity() const;
  Status give_identity() const;
  Status check_unmarked() const;
  // Puts a folder with an empty file at `path`, unless one that is not empty is there.
  Status plant(const os::Path& path, const os::Path& file, const os::Path& subfolder = {}) const;
  bool has_pulse(Number backup) const;
  Result<OpenFile> open_file(const os::Path& path) const;
  // Their blobs may not be intact.
  Result<File> read_file(const os::Path& path, std::uint64_t digest) const;
  Result<File> read_either(const FileId& file) const;
  order::ReadManifest::Reply read_manifest(const os::Path& path, Number backup) const;

  Result<std::vector<Tree::Entry>> claims_on(Number backup) const;
  // Afterwards each backup up to this one is either complete, or never will be. It needs no room.
  Status settle_through(Number last) const;
  Status remove_claim(const os::Path& claim) const;
  Result<order::Survey::Reply> survey_as_seen(const order::Prune& order) const;

  Tree tree_;
};

}  // namespace tarn::backup
