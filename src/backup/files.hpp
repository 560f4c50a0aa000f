// Files and private folders, on a file system that may be another machine's.
#pragma once

#include <vector>

#include "base/os/file.hpp"

namespace tarn::backup {

// A plain file that is open for reading.
class OpenFile {
 public:
  OpenFile(os::Descriptor file, std::string name, std::uint64_t size)
      : file_(std::move(file)), name_(std::move(name)), size_(size) {}
  OpenFile(OpenFile&&) = default;
  OpenFile& operator=(OpenFile&&) = default;
  // The system then forgets its contents, so that they are next read from the disk.
  ~OpenFile();

  const std::string& name() const { return name_; }
  std::uint64_t size() const { return size_; }
  // Gives fewer bytes only where the file ends.
  Result<Buffer> read(std::uint64_t offset, std::size_t bytes) const;
  // kLimit if it has over a gibibyte.
  Result<Buffer> read_all() const;

 private:
  os::Descriptor file_;
  std::string name_;
  std::uint64_t size_;
};

// A folder that is held open, so that it stays the same one whatever is mounted or renamed
// meanwhile. Paths are relative to it.
class Tree {
 public:
  struct Entry {
    os::Path path;
    bool is_folder = false;  // A link to one is not.
  };

  static Result<Tree> open(const os::Path& root);

  const os::Path& root() const { return root_; }
  std::string name_of(const os::Path& path) const { return root_ / path; }

  // One that is missing has none.
  Result<std::vector<Entry>> entries_of(const os::Path& folder) const;
  Status find(const os::Path& path) const;
  bool has(const os::Path& path) const { return find(path).ok(); }
  Result<OpenFile> open_file(const os::Path& path) const;

  // The file must be new, and no larger than can be read. Only its owner can read it. Its contents
  // are durable on return.
  Status write_new_file(const os::Path& path, const Payload& contents) const;
  Status overwrite(const os::Path& path, std::string_view start) const;
  // It makes no parent, so it can't bring back one that was deleted.
  Status make_folder(const os::Path& path) const;
  Status sync_folder(const os::Path& path) const;
  Status rename(const os::Path& from, const os::Path& to) const;
  // Each succeeds if it is missing. A folder must be empty.
  Status remove_file(const os::Path& path) const;
  Status remove_folder(const os::Path& path) const;

 private:
  Tree(os::Path root, os::Descriptor held) : root_(std::move(root)), held_(std::move(held)) {}

  Result<os::Descriptor> open_at(const os::Path& path, int flags) const;
  // For the system call that has just failed.
  Status failure(std::string_view action, const os::Path& path) const;

  os::Path root_;
  os::Descriptor held_;
};

}  // namespace tarn::backup
