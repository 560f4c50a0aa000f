#include "store/storage/free_space.hpp"

#include <algorithm>

namespace tarn::storage {
namespace {

constexpr std::uint64_t kEndless = std::uint64_t{1} << 62;

}  // namespace

FreeSpace::FreeSpace(std::uint64_t file_size) {
  free_.add({0, kEndless});
  spare_.add({0, file_size});
}

bool FreeSpace::claim(Extent extent) {
  if (!spare_.covers(extent)) return false;
  free_.remove(extent);
  spare_.remove(extent);
  return true;
}

Extent FreeSpace::take(std::uint64_t size) {
  const Extent extent{free_.best_fit(size).offset, size};
  free_.remove(extent);
  spare_.remove(extent);
  return extent;
}

void FreeSpace::give(Extent extent) {
  free_.add(extent);
  spare_.add(extent);
}

Extent FreeSpace::extend(std::uint64_t size) {
  const Extent beyond{free_.highest().offset, size};
  if (file_size() > beyond.offset) return {};
  spare_.add(beyond);
  return beyond;
}

std::vector<Extent> FreeSpace::shed(std::uint64_t bytes, std::size_t count) {
  std::vector<Extent> extents;
  while (bytes > 0 && spare_.bytes() > 0 && extents.size() < count) {
    const Extent highest = spare_.highest();
    const std::uint64_t size = std::min(bytes, highest.size);
    spare_.remove(extents.emplace_back(Extent{highest.end() - size, size}));
    bytes -= size;
  }
  return extents;
}

std::uint64_t FreeSpace::file_size() const {
  return std::max(free_.highest().offset, spare_.bytes() > 0 ? spare_.highest().end() : 0);
}

}  // namespace tarn::storage
