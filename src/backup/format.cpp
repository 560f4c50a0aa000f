#include "backup/format.hpp"

#include "backup/heading.hpp"
#include "store/catalog/limits.hpp"

namespace tarn::backup {
namespace {

// Of the catalog's records in a manifest.
constexpr std::uint32_t kFormatOfRecords = 5;

template <class T>
std::optional<T> only_value_in(const Blobs& blobs) {
  if (blobs.size() != 1 || !blobs.front().intact()) return std::nullopt;
  wire::Reader reader(blobs.front().bytes);
  reader.set_format(kFormatOfRecords);
  T value{};
  reader.get(value);
  if (!reader.ok() || reader.remaining() > 0) return std::nullopt;
  return value;
}

}  // namespace

Status damaged() { return fault(Code::kCorrupt, "is damaged or cut short"); }

Payload encode_file(const Blobs& blobs) {
  Payload file = wire::encode(std::tie(kFormatVersion, blobs));
  file.insert(file.begin(), Buffer::copy_of(kHeading));
  return file;
}

std::uint64_t digest_of(const Blobs& blobs) {
  std::vector<std::uint64_t> checksums;
  for (const storage::Blob& blob : blobs) checksums.push_back(blob.checksum);
  return storage::checksum_of(wire::encode_flat(checksums).bytes());
}

Result<Blobs> decode_file(const Buffer& file) {
  if (!file.text().starts_with(kHeading)) return damaged();
  wire::Reader reader(file.slice(kHeading.size(), file.size() - kHeading.size()));
  std::uint32_t version = 0;
  reader.get(version);
  if (reader.ok() && version != kFormatVersion) {
    return fault(Code::kCorrupt,
                 "says that it has format {}, and this version of Tarn reads only format {}",
                 version, kFormatVersion);
  }
  Blobs blobs;
  reader.get(blobs);
  if (!reader.ok() || reader.remaining() > 0) return damaged();
  return blobs;
}

Result<BlockIndex> decode_index(const Blobs& blobs) {
  std::optional<BlockIndex> index = only_value_in<BlockIndex>(blobs);
  if (!index) return damaged();
  for (const auto& [key, place] : index->blocks)
    if (place.pack >= index->packs.size()) return damaged();
  return std::move(*index);
}

Result<Manifest> decode_manifest(const Blobs& blobs) {
  std::optional<Manifest> manifest = only_value_in<Manifest>(blobs);
  if (!manifest || manifest->taken_s > UINT32_MAX) return damaged();
  for (const catalog::ArrayInfo& array : manifest->contents.arrays)
    if (!catalog::check_edit(catalog::Create{array}).ok()) return damaged();
  return std::move(*manifest);
}

}  // namespace tarn::backup
