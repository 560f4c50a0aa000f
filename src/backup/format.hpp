// What a backup's files hold. docs/internals/backups.md describes the format.
#pragma once

#include "backup/heading.hpp"
#include "store/blocks/backups.hpp"
#include "store/catalog/jobs.hpp"
#include "store/catalog/records.hpp"
#include "store/storage/blob.hpp"

namespace tarn::backup {

// It follows the heading of every file.
inline constexpr std::uint32_t kFormatVersion = 4;
inline bool is_known_format(std::uint32_t version) {
  return version >= 1 && version <= kFormatVersion;
}

// Backups count up from 1 within their folder.
using Number = std::uint32_t;

// Every file is a list of blobs. A *pack* has one for each block, an index has a head and one for
// each array, and the others have just one.
using Blobs = std::vector<storage::Blob>;
struct File {
  std::uint32_t version = kFormatVersion;
  Blobs blobs;
};
inline constexpr std::size_t kFileHeaderBytes = kHeading.size() + 12;  // The version and the count.
inline constexpr std::size_t kBlobHeaderBytes = 16;                    // The checksum and the size.

// Stands for one founding of one cluster.
enum class Author : std::uint64_t {};
inline Author author_of(std::uint64_t cluster, std::uint64_t founding) {
  return Author{cluster ^ founding};
}

// A cluster that was filled from the backups of another, whose newest was then `after`.
struct Heir {
  Number after = 0;
  Author author{};
  TARN_FIELDS(after, author)
};

// Names a pack or an index, and vouches for its contents.
struct FileId {
  Number backup = 0;  // That wrote it.
  GroupId group{};
  std::uint64_t token = 0;
  std::uint64_t bytes = 0;
  std::uint64_t digest = 0;
  TARN_FIELDS(backup, group, token, bytes, digest)

  auto operator<=>(const FileId&) const = default;
};

// Where the written blocks of one group are. Copies and tags have the same places as their
// originals.
struct BlockIndex {
  // With this a blob can be read whatever else in its pack is damaged. In format 1 it is all 0.
  struct Extent {
    static constexpr std::uint32_t kSinceFormat = 6;
    std::uint64_t offset = 0;
    std::uint64_t checksum = 0;
    TARN_FIELDS(offset, checksum)

    bool operator==(const Extent&) const = default;
  };
  // Copies and tags that differ in a few elements share a blob, and each has a patch of its own.
  struct Overlay {
    static constexpr std::uint32_t kSinceFormat = 6;
    std::string patch;  // An encoded blocks::Patch, or empty.
    TARN_FIELDS(patch)

    bool operator==(const Overlay&) const = default;
  };
  struct Place {
    blocks::Fingerprint fingerprint;
    std::uint32_t pack = 0;      // Among `packs`.
    std::uint32_t position = 0;  // Among its blobs.
    std::uint32_t bytes = 0;
    Extent extent;
    Overlay overlay;
    TARN_FIELDS(fingerprint, pack, position, bytes, extent, overlay)

    // Otherwise the patch lies on zeros.
    bool has_blob() const { return bytes > 0; }
    bool operator==(const Place&) const = default;
  };
  using Key = std::pair<ArrayId, BlockNumber>;

  std::vector<FileId> packs;
  std::map<Key, Place> blocks;
  TARN_FIELDS(packs, blocks)
};

// The catalog at one instant.
struct Contents {
  std::vector<catalog::ArrayInfo> arrays;
  std::map<ArrayId, std::vector<std::string>> old_names;  // As in catalog::Past.
  std::map<std::string, catalog::User> users;
  // Formats 1 and 2 have these in place of `jobs`.
  blocks::SavedNames old_steps;
  blocks::Receipts::Keys old_receipts;
  struct Spread {
    static constexpr std::uint32_t kSinceFormat = 6;
    std::map<ArrayId, RangeSet> groups;  // Whose indices may have its blocks. By default, all.
    TARN_FIELDS(groups)
  } spread;
  struct Jobs {
    static constexpr std::uint32_t kSinceFormat = 7;
    std::optional<catalog::JobRecords> records;
    TARN_FIELDS(records)
  } jobs;
  TARN_FIELDS(arrays, old_names, users, old_steps, old_receipts, spread, jobs)
};

// A backup exists once its manifest does.
struct Manifest {
  std::uint64_t cluster = 0;
  std::uint64_t taken_s = 0;  // In Unix seconds.
  std::uint64_t bytes = 0;    // Of its blocks, encoded.
  Contents contents;          // Only format 1 stores them here.
  std::map<GroupId, FileId> indices;
  struct Later {
    static constexpr std::uint32_t kSinceFormat = 6;
    std::uint64_t founding = 0;  // Of the cluster.
    std::uint64_t arrays = 0;    // How many, without the library's own.
    std::vector<FileId> parts;   // Of the encoded contents, which may be of any size.
    bool is_adopted = false;     // The cluster began as a copy of another.
    TARN_FIELDS(founding, arrays, parts, is_adopted)
  } later;
  // That of the backup. decode_manifest() sets it.
  struct Format {
    static constexpr std::uint32_t kSinceFormat = 7;
    std::uint32_t version = 0;
    TARN_FIELDS(version)
  } format;
  TARN_FIELDS(cluster, taken_s, bytes, contents, indices, later, format)
};

Payload encode_file(const Blobs& blobs);
std::uint64_t digest_of(const Blobs& blobs, std::uint32_t version);

template <class T>
Blobs as_blobs(const T& value) {
  return {storage::Blob::of(wire::encode_flat(value))};
}

Blobs encode_index(const BlockIndex& index);

// Picks the arrays to read from an index, so that damage to the others doesn't count. Null picks
// all.
using ArrayFilter = std::function<bool(ArrayId)>;

// These take untrusted bytes. A fault's message completes "the file ...". The first leaves it to
// its caller to see whether the blobs are intact, and gives kInvalid for an unknown format.
Result<File> decode_file(const Buffer& bytes);
Result<BlockIndex> decode_index(const File& file, const ArrayFilter& wanted = nullptr);
Result<Manifest> decode_manifest(const File& file);
Result<Contents> decode_contents(const Buffer& parts, std::uint32_t version = kFormatVersion);

// It leaves out the library's own.
std::uint64_t count_arrays(const std::vector<catalog::ArrayInfo>& arrays);

Status damaged();

}  // namespace tarn::backup
