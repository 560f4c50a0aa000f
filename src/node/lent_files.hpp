// The files that a node opens for its workers. They lie in trees that may also hold other nodes'
// stores and keys, so each is judged as it is opened, which Landlock can't do.
#pragma once

#include <vector>

#include "base/os/file.hpp"

namespace tarn::node {

struct Loan {
  std::vector<os::Path> trees;
  std::vector<os::Path> hidden;         // Each is excepted from the trees above it.
  bool is_trusted = false;              // It includes what this account keeps from others.
  std::vector<os::Path> literal_trees;  // No link in their own paths is followed.
};

// Finds a file as openat(2) would, but follows none of /proc's links to open files, which here
// would be the node's.
os::Descriptor hold_unopened(int folder, const char* path, int flags);

// Every function may wait for the disk.
class LentFiles {
 public:
  explicit LentFiles(Loan loan);

  // As openat(2) for reading. It gives none unless that leads to a plain file or a folder in a
  // tree, and never a key or a backup. Unless it is trusted, it gives nothing in a node's folder,
  // or that this account keeps from others, by its mode or by a folder's within the tree.
  os::Descriptor open(int folder, const char* path, int flags) const;

  // The same for the loader that a program names, which the kernel opens by itself.
  os::Descriptor open_loader_of(const os::Path& program) const;

  bool is_trusted() const { return is_trusted_; }

 private:
  bool is_reached_from(const os::Path& tree, const os::Path& file) const;

  std::vector<os::Path> trees_;
  std::vector<os::Path> hidden_;
  bool is_trusted_;
};

}  // namespace tarn::node
