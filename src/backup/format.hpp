// What a backup's files hold. docs/internals/backups.md describes the format.
#pragma once

#include "store/blocks/backups.hpp"
#include "store/catalog/records.hpp"
#include "store/storage/blob.hpp"

namespace tarn::backup {

// It follows the heading of every file.
inline constexpr std::uint32_t kFormatVersion = 1;

// Backups count up from 1 within their folder.
using Number = std::uint32_t;

// Every file is a list of blobs. A *pack* has one for each block, and the others just one.
using Blobs = std::vector<storage::Blob>;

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
  struct Place {
    blocks::Fingerprint fingerprint;
    std::uint32_t pack = 0;      // Among `packs`.
    std::uint32_t position = 0;  // Among its blobs.
    std::uint32_t bytes = 0;
    TARN_FIELDS(fingerprint, pack, position, bytes)

    bool operator==(const Place&) const = default;
  };
  using Key = std::pair<ArrayId, BlockNumber>;

  std::vector<FileId> packs;
  std::map<Key, Place> blocks;
  TARN_FIELDS(packs, blocks)
};

// The catalog and the steps' names at one instant.
struct Contents {
  std::vector<catalog::ArrayInfo> arrays;
  std::map<ArrayId, std::vector<std::string>> names_of_arrays;  // As in catalog::NamesOf.
  std::map<std::string, catalog::User> users;
  blocks::SavedNames steps;
  // Only these tell which steps an undeleted array holds, as their names have lapsed.
  blocks::Receipts::Keys receipts;
  TARN_FIELDS(arrays, names_of_arrays, users, steps, receipts)
};

// A backup exists once its manifest does.
struct Manifest {
  std::uint64_t cluster = 0;
  std::uint64_t taken_s = 0;  // In Unix seconds.
  std::uint64_t bytes = 0;    // Of its blocks, encoded.
  Contents contents;
  std::map<GroupId, FileId> indices;
  TARN_FIELDS(cluster, taken_s, bytes, contents, indices)
};

Payload encode_file(const Blobs& blobs);
std::uint64_t digest_of(const Blobs& blobs);

template <class T>
Blobs as_blobs(const T& value) {
  return {storage::Blob::of(wire::encode_flat(value))};
}

// These take untrusted bytes. A fault's message completes "the file ...". The first leaves it to
// its caller to see whether the blobs that it needs are intact.
Result<Blobs> decode_file(const Buffer& file);
Result<BlockIndex> decode_index(const Blobs& blobs);
Result<Manifest> decode_manifest(const Blobs& blobs);

Status damaged();

}  // namespace tarn::backup
