#include "store/storage/blob_index.hpp"

#include <algorithm>
#include <cstring>

namespace tarn::storage {
namespace {

constexpr const char* kIndexName = "blobs.index";
constexpr const char* kNewName = "blobs.index.new";

// In every version a page begins with the checksum of the rest, and then the version. The version
// covers the data file too.
constexpr std::uint32_t kVersion = 1;
constexpr std::size_t kChecksumBytes = sizeof(std::uint64_t);
constexpr std::size_t kRecordsPerPage = 72;

constexpr std::uint64_t kPagesPerTransfer = 256;
constexpr std::uint64_t kHistoryPages = 256;  // So that a small index is seldom replaced.
// The file grows by writing zeros ahead, so that few syncs have to save a new size.
constexpr std::uint64_t kMostBlankPages = 64;

std::uint64_t pages_for(std::size_t records) {
  return (records + kRecordsPerPage - 1) / kRecordsPerPage;
}

// `page` holds zeros.
void encode_page(std::span<const IndexRecord> records, std::span<std::byte> page) {
  const Buffer fields =
      wire::encode_flat(std::pair(kVersion, std::vector(records.begin(), records.end())));
  const std::span<std::byte> body = page.subspan(kChecksumBytes);
  TARN_CHECK(fields.size() <= body.size());
  std::copy_n(fields.data(), fields.size(), body.data());
  const std::uint64_t checksum = checksum_of(body);
  std::memcpy(page.data(), &checksum, sizeof checksum);
}

// A damaged page has no records.
Result<std::vector<IndexRecord>> decode_page(const Buffer& page, const Disk& disk) {
  wire::Reader reader(page);
  std::uint64_t checksum = 0;
  std::uint32_t version = 0;
  std::vector<IndexRecord> records;
  reader.get(checksum);
  if (checksum != checksum_of(page.bytes().subspan(kChecksumBytes))) return records;
  reader.get(version);
  if (version != kVersion) {
    return fault(Code::kInvalid,
                 "cannot read {}/{}: its format is version {}, and this build of Tarn reads "
                 "version {}. Nothing changed; run the release that wrote it, or a later one",
                 disk.path(), kIndexName, version, kVersion);
  }
  reader.get(records);
  if (!reader.ok()) records.clear();
  return records;
}

// Follows the records with `blank` pages of zeros.
Status write_pages(File& file, std::uint64_t page, std::span<const IndexRecord> records,
                   std::uint64_t blank) {
  for (const std::uint64_t end = page + pages_for(records.size()) + blank; page < end;) {
    const std::uint64_t count = std::min(end - page, kPagesPerTransfer);
    const MutableBuffer pages(count * kPageSize, kPageSize);
    std::ranges::fill(pages.bytes(), std::byte{0});
    for (std::uint64_t i = 0; i < count && !records.empty(); ++i) {
      const std::size_t taken = std::min(records.size(), kRecordsPerPage);
      encode_page(records.first(taken), pages.bytes().subspan(i * kPageSize, kPageSize));
      records = records.subspan(taken);
    }
    if (Status status = file.write(page * kPageSize, pages.bytes()); !status.ok()) return status;
    page += count;
  }
  return file.sync();
}

bool is_blank(Bytes page) {
  return std::ranges::all_of(page, [](std::byte byte) { return byte == std::byte{0}; });
}

// Pages that can't be read are given as damaged ones, unless none can.
Result<Buffer> read_pages(File& file, std::uint64_t first, std::uint64_t count) {
  const MutableBuffer pages(count * kPageSize, kPageSize);
  const Status whole = file.read(first * kPageSize, pages.bytes());
  if (whole.ok()) return pages.freeze();
  std::uint64_t unreadable = 0;
  for (std::uint64_t i = 0; i < count; ++i) {
    const std::span<std::byte> page = pages.bytes().subspan(i * kPageSize, kPageSize);
    if (file.read((first + i) * kPageSize, page).ok()) continue;
    std::ranges::fill(page, std::byte{1});
    ++unreadable;
  }
  if (unreadable == count) return whole;
  return pages.freeze();
}

std::vector<IndexRecord> present_blobs(std::vector<IndexRecord> history) {
  std::ranges::reverse(history);
  std::vector<IndexRecord> present;
  absl::btree_set<BlobKey> seen;
  for (const IndexRecord& record : history) {
    const BlobPlace& place = record.place;
    if (seen.insert(record.key).second && place.size > 0 && place.size <= kMaxBlobBytes &&
        place.offset % kPageSize == 0)
      present.push_back(record);
  }
  return present;
}

}  // namespace

Status BlobIndex::open() {
  auto file = disk_.open(kIndexName, {.create = true, .direct = true});
  if (!file.ok()) return file.status();
  file_ = *file;
  const auto size = file_->size();
  if (!size.ok()) return size.status();
  file_pages_ = *size / kPageSize;
  // A process that was killed may have left records that a power cut could still take away.
  return file_pages_ > 0 ? file_->sync() : Status{};
}

Result<std::vector<IndexRecord>> BlobIndex::load() {
  if (Status status = open(); !status.ok()) return status;
  std::vector<IndexRecord> history;
  for (std::uint64_t first = 0; first < file_pages_; first += kPagesPerTransfer) {
    const auto pages = read_pages(*file_, first, std::min(file_pages_ - first, kPagesPerTransfer));
    if (!pages.ok()) return pages.status();
    for (std::size_t offset = 0; offset < pages->size(); offset += kPageSize) {
      if (is_blank(pages->bytes().subspan(offset, kPageSize))) continue;
      pages_ = first + offset / kPageSize + 1;
      const auto records = decode_page(pages->slice(offset, kPageSize), disk_);
      if (!records.ok()) return records.status();
      history.insert(history.end(), records->begin(), records->end());
    }
  }
  return present_blobs(std::move(history));
}

Status BlobIndex::append(const std::vector<IndexRecord>& records) {
  TARN_CHECK(!in_doubt_);
  const std::uint64_t end = pages_ + pages_for(records.size());
  const std::uint64_t blank = end > file_pages_ ? std::min(pages_, kMostBlankPages) : 0;
  Status status = write_pages(*file_, pages_, records, blank);
  pages_ = end;
  file_pages_ = std::max(file_pages_, end + blank);
  in_doubt_ = !status.ok();
  return status;
}

Status BlobIndex::replace_with(const std::vector<IndexRecord>& records) {
  in_doubt_ = true;
  const auto file = disk_.open(kNewName, {.create = true, .direct = true});
  if (!file.ok()) return file.status();
  Status status = (*file)->truncate(0);
  if (status.ok()) status = write_pages(**file, 0, records, 0);
  if (status.ok()) status = disk_.rename(kNewName, kIndexName);
  if (!status.ok()) return status;
  file_ = *file;
  pages_ = file_pages_ = pages_for(records.size());
  in_doubt_ = false;
  return {};
}

bool BlobIndex::needs_replacing(std::size_t blob_count) const {
  return in_doubt_ || blob_count == 0 || pages_ > kHistoryPages + 3 * pages_for(blob_count);
}

}  // namespace tarn::storage
