#include "backup/format.hpp"

#include "store/catalog/hidden_names.hpp"
#include "store/catalog/limits.hpp"
#include "store/catalog/state.hpp"

namespace tarn::backup {
namespace {

// Of the records in each format of backups, as `kSinceFormat` counts.
constexpr std::array<std::uint32_t, kFormatVersion> kFormatOfRecords{5, 6, 7, 8};
static_assert(kFormatOfRecords.back() == catalog::kFormatVersion,
              "backups hold the catalog's records, so they need a new format too");

template <class T>
std::optional<T> decode_record(const Buffer& bytes, std::uint32_t version) {
  wire::Reader reader(bytes);
  reader.set_format(kFormatOfRecords.at(version - 1));
  T value{};
  reader.get(value);
  if (!reader.ok() || reader.remaining() > 0) return std::nullopt;
  return value;
}

template <class T>
std::optional<T> value_in(const File& file, std::size_t position) {
  if (position >= file.blobs.size() || !file.blobs[position].intact()) return std::nullopt;
  return decode_record<T>(file.blobs[position].bytes, file.version);
}

template <class T>
std::optional<T> only_value_in(const File& file) {
  return file.blobs.size() == 1 ? value_in<T>(file, 0) : std::nullopt;
}

struct IndexHead {
  std::vector<FileId> packs;
  std::vector<ArrayId> arrays;  // Whose places follow.
  TARN_FIELDS(packs, arrays)
};
using PlacesOfArray = std::map<BlockNumber, BlockIndex::Place>;

std::optional<BlockIndex> index_in(const File& file, const ArrayFilter& wanted) {
  if (file.version == 1) return only_value_in<BlockIndex>(file);
  std::optional<IndexHead> head = value_in<IndexHead>(file, 0);
  if (!head || head->arrays.size() + 1 != file.blobs.size()) return std::nullopt;
  BlockIndex index{std::move(head->packs)};
  for (std::size_t k = 0; k < head->arrays.size(); ++k) {
    if (wanted && !wanted(head->arrays[k])) continue;
    std::optional<PlacesOfArray> places = value_in<PlacesOfArray>(file, k + 1);
    if (!places) return std::nullopt;
    for (auto& [block, place] : *places) index.blocks[{head->arrays[k], block}] = std::move(place);
  }
  return index;
}

bool has_valid_arrays(const Contents& contents) {
  return std::ranges::all_of(contents.arrays, [](const catalog::ArrayInfo& array) {
    return catalog::check_edit(catalog::Create{array}).ok();
  });
}

}  // namespace

Status damaged() { return fault(Code::kCorrupt, "is damaged or cut short"); }

Payload encode_file(const Blobs& blobs) {
  Payload file = wire::encode(std::tie(kFormatVersion, blobs));
  file.insert(file.begin(), Buffer::copy_of(kHeading));
  return file;
}

std::uint64_t digest_of(const Blobs& blobs, std::uint32_t version) {
  std::vector<std::uint64_t> checksums;
  // One changed bit could otherwise turn a file into a valid one of another format.
  if (version >= 3) checksums.push_back(version);
  for (const storage::Blob& blob : blobs) checksums.push_back(blob.checksum);
  return storage::checksum_of(wire::encode_flat(checksums).bytes());
}

Result<File> decode_file(const Buffer& bytes) {
  if (!bytes.text().starts_with(kHeading)) return damaged();
  wire::Reader reader(bytes.slice(kHeading.size(), bytes.size() - kHeading.size()));
  File file;
  reader.get(file.version);
  if (file.version > kFormatVersion) {
    return fault(Code::kInvalid,
                 "says that it has format {}, and this version of Tarn reads only up to format {}",
                 file.version, kFormatVersion);
  }
  reader.get(file.blobs);
  if (!reader.ok() || reader.remaining() > 0 || !is_known_format(file.version)) return damaged();
  return file;
}

Blobs encode_index(const BlockIndex& index) {
  IndexHead head{index.packs};
  Blobs blobs(1);
  for (auto next = index.blocks.begin(); next != index.blocks.end();) {
    const ArrayId array = head.arrays.emplace_back(next->first.first);
    PlacesOfArray places;
    for (; next != index.blocks.end() && next->first.first == array; ++next)
      places[next->first.second] = next->second;
    blobs.push_back(as_blobs(places).front());
  }
  blobs.front() = as_blobs(head).front();
  return blobs;
}

Result<BlockIndex> decode_index(const File& file, const ArrayFilter& wanted) {
  std::optional<BlockIndex> index = index_in(file, wanted);
  if (!index) return damaged();
  for (const auto& [key, place] : index->blocks)
    if (place.has_blob() && place.pack >= index->packs.size()) return damaged();
  return std::move(*index);
}

Result<Manifest> decode_manifest(const File& file) {
  std::optional<Manifest> manifest = only_value_in<Manifest>(file);
  if (!manifest || manifest->taken_s > UINT32_MAX || !has_valid_arrays(manifest->contents))
    return damaged();
  manifest->format.version = file.version;
  if (file.version == 1) manifest->later.arrays = count_arrays(manifest->contents.arrays);
  return std::move(*manifest);
}

Result<Contents> decode_contents(const Buffer& parts, std::uint32_t version) {
  std::optional<Contents> contents = decode_record<Contents>(parts, version);
  if (!contents || !has_valid_arrays(*contents)) return damaged();
  return std::move(*contents);
}

std::uint64_t count_arrays(const std::vector<catalog::ArrayInfo>& arrays) {
  return arrays.size() -
         std::ranges::count_if(arrays, catalog::is_coordinates, &catalog::ArrayInfo::name);
}

}  // namespace tarn::backup
