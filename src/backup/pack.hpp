// Reads a file of blobs one at a time. That takes little memory, and damage to one blob doesn't
// keep the others from being read.
#pragma once

#include "backup/files.hpp"
#include "backup/format.hpp"

namespace tarn::backup {

bool has_heading(const OpenFile& file);

// kCorrupt means that what was asked for is not as it was written.
class Pack {
 public:
  Pack(OpenFile file, const FileId& id) : file_(std::move(file)), id_(id) {}

  Status check_size() const;
  // Reads every byte.
  Status check() const;
  Result<storage::Blob> read(const BlockIndex::Place& place);

 private:
  using Places = std::vector<BlockIndex::Place>;

  // Goes by the blobs' own headers.
  Result<Places> find_places() const;
  Result<storage::Blob> read_at(const BlockIndex::Place& place) const;
  Status damage() const;

  OpenFile file_;
  FileId id_;
  Places places_;  // Once one of format 1 has been asked for.
};

}  // namespace tarn::backup
