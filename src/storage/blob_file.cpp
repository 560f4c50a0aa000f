#include "storage/blob_file.hpp"

#include <algorithm>

namespace tarn::storage {
namespace {

constexpr const char* kName = "blobs.data";

// The room kept for the log is a quarter of a small disk.
constexpr std::uint64_t kLeastReserve = std::uint64_t{16} << 20;
constexpr std::uint64_t kMostReserve = std::uint64_t{256} << 20;

constexpr std::uint64_t kPlenty = 64;  // Many nodes may share the disk.

// Copies blobs to aligned memory, so that neighbours go to the disk in one write.
class Stager {
 public:
  Stager(File& file, std::span<std::byte> staging) : file_(file), staging_(staging) {}

  void add(std::uint64_t offset, Bytes bytes) {
    if (offset != offset_ + filled_) flush();
    if (filled_ == 0) offset_ = offset;
    while (!bytes.empty()) {
      if (filled_ == staging_.size()) flush();
      const std::size_t size = std::min(bytes.size(), staging_.size() - filled_);
      std::byte* const end = std::copy_n(bytes.data(), size, staging_.data() + filled_);
      std::fill_n(end, round_up_to_page(size) - size, std::byte{0});
      filled_ += round_up_to_page(size);
      bytes = bytes.subspan(size);
    }
  }

  Status finish() {
    flush();
    return status_;
  }

 private:
  void flush() {
    if (filled_ > 0 && status_.ok()) status_ = file_.write(offset_, staging_.first(filled_));
    offset_ += std::exchange(filled_, 0);
  }

  File& file_;
  std::span<std::byte> staging_;
  std::uint64_t offset_ = 0;
  std::size_t filled_ = 0;
  Status status_;
};

}  // namespace

Result<std::uint64_t> BlobFile::open() {
  auto file = disk_.open(kName, {.create = true, .direct = true, .traffic = Traffic::kBulk});
  if (!file.ok()) return file.status();
  file_ = *file;
  const auto size = file_->size();
  if (!size.ok()) return size.status();
  const auto free = disk_.free_bytes();
  if (!free.ok()) return free.status();
  reserve_ = std::clamp(*free / 4 + *size / 4, kLeastReserve, kMostReserve);
  return *size / kPageSize * kPageSize;
}

Status BlobFile::check_room(const std::vector<PlacedBlob>& blobs) const {
  std::uint64_t needed = reserve_;
  for (const PlacedBlob& blob : blobs) needed += blob.place.extent().size;
  const auto free = disk_.free_bytes();
  if (!free.ok() || *free >= needed) return free.status();
  return fault(Code::kNoSpace,
               "the disk that holds {} is full ({} MiB are free, and {} MiB are kept for the log)",
               disk_.path(), *free >> 20, reserve_ >> 20);
}

void BlobFile::write(std::vector<PlacedBlob>& blobs, std::span<std::byte> staging) const {
  Status status = check_room(blobs);
  if (status.ok()) {
    Stager stager(*file_, staging);
    for (PlacedBlob& blob : blobs) {
      if (checksum_of(blob.bytes.bytes()) == blob.place.checksum) {
        stager.add(blob.place.offset, blob.bytes.bytes());
      } else {
        blob.outcome = fault(Code::kCorrupt, "a blob was damaged on its way to {}", disk_.path());
      }
    }
    status = stager.finish();
  }
  for (PlacedBlob& blob : blobs) {
    if (blob.outcome.ok()) blob.outcome = status;
  }
}

void BlobFile::prepare(Extent extent) const {
  if (extent.size == 0) return;
  const auto free = disk_.free_bytes();
  // After a fault, the writes allocate their own space or meet the fault themselves.
  if (free.ok() && *free > reserve_ + kPlenty * extent.size)
    static_cast<void>(file_->allocate(extent.offset, extent.size));
}

Result<Blob> BlobFile::read(const BlobPlace& place, std::span<std::byte> staging) const {
  const MutableBuffer bytes(place.size);
  for (std::size_t done = 0; done < bytes.size(); done += staging.size()) {
    const std::size_t size = std::min(bytes.size() - done, staging.size());
    Status status = file_->read(place.offset + done, staging.first(round_up_to_page(size)));
    if (!status.ok()) return status;
    std::copy_n(staging.data(), size, bytes.data() + done);
  }
  Blob blob{place.checksum, bytes.freeze()};
  if (blob.intact()) return blob;
  return fault(Code::kCorrupt, "the blob at byte {} of {}/{} does not match its checksum",
               place.offset, disk_.path(), kName);
}

Status BlobFile::shrink(const std::vector<Extent>& unused, std::uint64_t size) const {
  const auto now = file_->size();
  if (!now.ok()) return now.status();
  Status status = *now > size ? file_->truncate(size) : Status{};
  for (const Extent& extent : unused) {
    if (status.ok() && extent.offset < size) status = file_->punch(extent.offset, extent.size);
  }
  return status;
}

}  // namespace tarn::storage
