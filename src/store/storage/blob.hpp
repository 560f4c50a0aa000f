// A blob as it is named, sent and stored.
#pragma once

#include <cstdint>

#include "base/buffer.hpp"
#include "base/ids.hpp"
#include "store/storage/checksum.hpp"

namespace tarn::storage {

inline constexpr std::size_t kMaxBlobBytes = std::size_t{32} << 20;

struct BlobKey {
  GroupId group{};
  BlobId id;
  TARN_FIELDS(group, id)

  auto operator<=>(const BlobKey&) const = default;
};

// A sender that has more blobs on the way lets the receiver gather them, for fewer writes and
// syncs.
enum class Sequel : std::uint8_t { kNone, kMoreSoon };

// The checksum is made once, by whoever made the bytes, and goes wherever they do.
struct Blob {
  std::uint64_t checksum = 0;
  Buffer bytes;
  TARN_FIELDS(checksum, bytes)

  static Blob of(const Buffer& bytes) { return {checksum_of(bytes.bytes()), bytes}; }
  bool intact() const { return checksum_of(bytes.bytes()) == checksum; }
};

}  // namespace tarn::storage
