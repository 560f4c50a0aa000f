#pragma once

#include <random>
#include <vector>

#include "store/storage/blob.hpp"

namespace tarn::storage {

inline BlobKey sample_key(std::uint64_t number, std::uint64_t transaction = 1) {
  return {GroupId{0}, {{.session = 7, .sequence = transaction}, number}};
}

// The same arguments give the same bytes.
inline Blob sample_blob(std::uint64_t seed, std::size_t size) {
  std::mt19937_64 random(seed);
  std::vector<std::uint64_t> words(size / 8 + 1);
  for (std::uint64_t& word : words) word = random();
  return Blob::of(Buffer::adopt(std::move(words)).slice(0, size));
}

}  // namespace tarn::storage
