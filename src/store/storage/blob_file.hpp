// The file that holds the bytes of all of a node's blobs, each padded to whole pages.
#pragma once

#include <memory>
#include <vector>

#include "store/storage/blob_index.hpp"

namespace tarn::storage {

struct PlacedBlob {
  BlobKey key;
  BlobPlace place;
  Buffer bytes;
  Status outcome;
};

enum class Room : std::uint8_t {
  kAmple,
  kFull,       // What is free is kept for the log.
  kExhausted,  // Little is left even for that.
};

// Calls block. Those after open() may overlap, except that shrink() must not overlap write()
// or prepare().
class BlobFile {
 public:
  explicit BlobFile(Disk& disk) : disk_(disk) {}

  // Gives the file's size, in whole pages.
  Result<std::uint64_t> open();

  // Verifies and writes each blob, and sets its outcome. One that starts on a page is not copied.
  // Refuses them with kNoSpace rather than eat into the room that is kept for the log.
  void write(std::vector<PlacedBlob>& blobs) const;
  // Makes later writes to `extent` quicker, if the disk has plenty of room.
  void prepare(Extent extent) const;
  Room room() const;
  // The disk's free bytes beyond those that are kept for the log, if it tells.
  std::optional<std::uint64_t> room_for_blobs() const;
  Status sync() const { return file_->sync(); }

  // kCorrupt unless the bytes match their checksum.
  Result<Blob> read(const BlobPlace& place) const;
  // Whether read() would succeed for each, with one read of all that lies between the first and the
  // last.
  std::vector<Status> check(const std::vector<BlobPlace>& places) const;

  // Gives back `unused`, and all beyond `size`.
  Status shrink(const std::vector<Extent>& unused, std::uint64_t size) const;

 private:
  Status check_room(const std::vector<PlacedBlob>& blobs) const;

  Disk& disk_;
  std::shared_ptr<File> file_;
  std::uint64_t reserve_ = 0;
};

}  // namespace tarn::storage
