#include "backup/pack.hpp"

namespace tarn::backup {

bool has_heading(const OpenFile& file) {
  const Result<Buffer> start = file.read(0, kHeading.size());
  return start.ok() && start->text() == kHeading;
}

Status Pack::damage() const {
  return fault(Code::kCorrupt, "{} {}", file_.name(), damaged().message);
}

Status Pack::check_size() const { return file_.size() == id_.bytes ? Status{} : damage(); }

Result<Pack::Places> Pack::find_places() const {
  const Result<Buffer> start = file_.read(kHeading.size(), kFileHeaderBytes - kHeading.size());
  if (!start.ok()) return start.status();
  const auto header = wire::decode<std::pair<std::uint32_t, std::uint64_t>>(*start);
  if (!has_heading(file_) || !header || !is_known_format(header->first)) return damage();
  Places places;
  Blobs checksums;
  std::uint64_t offset = kFileHeaderBytes;
  while (places.size() < header->second) {
    const Result<Buffer> next = file_.read(offset, kBlobHeaderBytes);
    if (!next.ok()) return next.status();
    const auto blob = wire::decode<std::pair<std::uint64_t, std::uint64_t>>(*next);
    if (!blob || blob->second > file_.size()) return damage();
    const auto [checksum, bytes] = *blob;
    offset += kBlobHeaderBytes;
    places.push_back({.bytes = static_cast<std::uint32_t>(bytes), .extent = {offset, checksum}});
    checksums.push_back({checksum});
    offset += bytes;
  }
  if (offset != file_.size() || digest_of(checksums, header->first) != id_.digest) return damage();
  return places;
}

Result<storage::Blob> Pack::read_at(const BlockIndex::Place& place) const {
  const Result<Buffer> bytes = file_.read(place.extent.offset, place.bytes);
  if (!bytes.ok()) return bytes.status();
  storage::Blob blob{place.extent.checksum, *bytes};
  if (!blob.intact()) return damage();
  return blob;
}

Status Pack::check() const {
  const Result<Places> places = find_places();
  if (!places.ok()) return places.status();
  for (const BlockIndex::Place& place : *places)
    if (const auto blob = read_at(place); !blob.ok()) return blob.status();
  return {};
}

Result<storage::Blob> Pack::read(const BlockIndex::Place& place) {
  if (place.extent.offset != 0) return read_at(place);
  if (places_.empty()) {
    Result<Places> found = find_places();
    if (!found.ok()) return found.status();
    places_ = std::move(*found);
  }
  if (place.position >= places_.size()) return damage();
  return read_at(places_[place.position]);
}

}  // namespace tarn::backup
