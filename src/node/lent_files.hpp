// The files that a node opens for its workers. They lie in trees that may also hold other nodes'
// stores and keys, so each is judged as it is opened, which Landlock can't do.
#pragma once

#include <vector>

#include "base/os/file.hpp"

namespace tarn::node {

// Every function may wait for the disk.
class LentFiles {
 public:
  // Each hidden path is excepted from the trees above it.
  LentFiles(std::vector<os::Path> trees, std::vector<os::Path> hidden);

  // As openat(2) for reading. It gives none unless that leads to a plain file or a folder in a
  // tree, nor if this account keeps that from others, by its mode or by a folder's within the tree.
  // Nor does it give a key, or anything in a node's folder.
  os::Descriptor open(int folder, const char* path, int flags) const;

  // The same for the loader that a program names, which the kernel opens by itself.
  os::Descriptor open_loader_of(const os::Path& program) const;

 private:
  bool is_reached_from(const os::Path& tree, const os::Path& file) const;

  std::vector<os::Path> trees_;
  std::vector<os::Path> hidden_;
};

}  // namespace tarn::node
