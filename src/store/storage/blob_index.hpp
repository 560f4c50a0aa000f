// The file that says where each blob is: a log of changes, in pages that each stand alone.
#pragma once

#include <memory>
#include <vector>

#include "store/storage/blob.hpp"
#include "store/storage/disk.hpp"
#include "store/storage/free_space.hpp"

namespace tarn::storage {

struct BlobPlace {
  std::uint64_t offset = 0;
  std::uint64_t checksum = 0;
  std::uint32_t size = 0;
  TARN_FIELDS(offset, checksum, size)

  Extent extent() const { return {offset, round_up_to_page(size)}; }
};

struct IndexRecord {
  BlobKey key;
  BlobPlace place;  // A size of 0 records a deletion.
  TARN_FIELDS(key, place)
};

// Calls block, and must not overlap.
class BlobIndex {
 public:
  explicit BlobIndex(Disk& disk) : disk_(disk) {}

  // Gives the record of each blob that is present, newest first, and makes them durable. A damaged
  // page is skipped, so a blob may be forgotten, or a deleted one reappear under a newer one.
  Result<std::vector<IndexRecord>> load();

  // Both are durable on success. After a fault, some of the records may have been kept.
  Status append(const std::vector<IndexRecord>& records);
  Status replace_with(const std::vector<IndexRecord>& records);

  // Whether the next change must use replace_with(): the file is mostly history, or a write failed.
  bool needs_replacing(std::size_t blob_count) const;

 private:
  Status open();

  Disk& disk_;
  std::shared_ptr<File> file_;
  std::uint64_t pages_ = 0;       // In use.
  std::uint64_t file_pages_ = 0;  // The rest are blank.
  bool in_doubt_ = false;
};

}  // namespace tarn::storage
