#include "store/storage/blob_file.hpp"

#include <algorithm>

namespace tarn::storage {
namespace {

constexpr const char* kName = "blobs.data";

// The room kept for the log is a quarter of a small disk.
constexpr std::uint64_t kLeastReserve = std::uint64_t{16} << 20;
constexpr std::uint64_t kMostReserve = std::uint64_t{256} << 20;
// Enough to start many times, and to remove arrays.
constexpr std::uint64_t kLeastForLog = std::uint64_t{4} << 20;

constexpr std::uint64_t kPlenty = 64;  // Many nodes may share the disk.

// Smaller blobs are copied together, since a device takes only so many segments at once.
constexpr std::size_t kLeastInPlace = std::size_t{32} << 10;

// The part of a blob that a direct write can take from where it lies.
Bytes part_in_place(const Buffer& blob) {
  const bool is_aligned = reinterpret_cast<std::uintptr_t>(blob.data()) % kPageSize == 0;
  if (!is_aligned || blob.size() < kLeastInPlace) return {};
  return blob.bytes().first(blob.size() / kPageSize * kPageSize);
}

// Sends neighbouring blobs to the disk in one write.
class Gatherer {
 public:
  Gatherer(File& file, std::size_t bytes_to_copy)
      : file_(file), copies_(MutableBuffer::for_transfer(bytes_to_copy)) {}

  void add(std::uint64_t offset, const Buffer& blob) {
    if (offset != end_) {
      flush();
      begin_ = offset;
    }
    end_ = offset + round_up_to_page(blob.size());
    const Bytes in_place = part_in_place(blob);
    const Bytes rest = blob.bytes().subspan(in_place.size());
    const auto copy = copies_.bytes().subspan(copied_, round_up_to_page(rest.size()));
    std::fill(std::copy(rest.begin(), rest.end(), copy.begin()), copy.end(), std::byte{0});
    copied_ += copy.size();
    append(in_place);
    append(copy);
  }

  Status finish() {
    flush();
    return status_;
  }

 private:
  void append(Bytes piece) {
    if (piece.empty()) return;
    if (pieces_.empty() || pieces_.back().data() + pieces_.back().size() != piece.data())
      return pieces_.push_back(piece);
    pieces_.back() = {pieces_.back().data(), pieces_.back().size() + piece.size()};
  }

  void flush() {
    if (!pieces_.empty() && status_.ok()) status_ = file_.write_pieces(begin_, pieces_);
    pieces_.clear();
  }

  File& file_;
  MutableBuffer copies_;
  std::size_t copied_ = 0;
  std::vector<Bytes> pieces_;
  std::uint64_t begin_ = 0;
  std::uint64_t end_ = 0;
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
  if (*free == 0)
    return fault(Code::kNoSpace, "the disk that holds {} is full, or its owner's quota is used up",
                 disk_.path());
  return fault(Code::kNoSpace,
               "the disk that holds {} is full ({} MiB are free, and {} MiB are kept for the log)",
               disk_.path(), *free >> 20, reserve_ >> 20);
}

Room BlobFile::room() const {
  const auto free = disk_.free_bytes();
  if (!free.ok() || *free >= reserve_) return Room::kAmple;
  return *free + disk_.reserve_bytes() >= kLeastForLog ? Room::kFull : Room::kExhausted;
}

std::optional<std::uint64_t> BlobFile::room_for_blobs() const {
  const auto free = disk_.free_bytes();
  return free.ok() ? std::optional(*free - std::min<std::uint64_t>(*free, reserve_)) : std::nullopt;
}

void BlobFile::write(std::vector<PlacedBlob>& blobs) const {
  Status status = check_room(blobs);
  if (status.ok()) {
    std::size_t bytes_to_copy = 0;
    for (const PlacedBlob& blob : blobs)
      bytes_to_copy += blob.place.extent().size - part_in_place(blob.bytes).size();
    Gatherer gatherer(*file_, bytes_to_copy);
    for (PlacedBlob& blob : blobs) {
      if (checksum_of(blob.bytes.bytes()) == blob.place.checksum) {
        gatherer.add(blob.place.offset, blob.bytes);
      } else {
        blob.outcome = fault(Code::kCorrupt, "a blob was damaged on its way to {}", disk_.path());
      }
    }
    status = gatherer.finish();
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

Result<Blob> BlobFile::read(const BlobPlace& place) const {
  const auto pages = MutableBuffer::for_transfer(place.extent().size);
  if (Status status = file_->read(place.offset, pages.bytes()); !status.ok()) return status;
  Blob blob{place.checksum, pages.freeze(place.size)};
  if (blob.intact()) return blob;
  return fault(Code::kCorrupt, "the blob at byte {} of {}/{} does not match its checksum",
               place.offset, disk_.path(), kName);
}

std::vector<Status> BlobFile::check(const std::vector<BlobPlace>& places) const {
  const std::uint64_t first = places.front().offset;
  const auto pages = MutableBuffer::for_transfer(places.back().extent().end() - first);
  const bool is_read = file_->read(first, pages.bytes()).ok();
  std::vector<Status> outcomes;
  for (const BlobPlace& place : places) {
    const bool is_intact = is_read && checksum_of(pages.bytes().subspan(
                                          place.offset - first, place.size)) == place.checksum;
    outcomes.push_back(is_intact ? Status{} : read(place).status());
  }
  return outcomes;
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
