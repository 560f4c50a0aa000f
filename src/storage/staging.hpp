// Page-aligned memory through which blobs pass on their way to and from a direct file.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

namespace tarn::storage {

// Used on one thread.
class StagingPool {
 public:
  struct Area {
    std::shared_ptr<std::byte> memory;
    std::size_t size = 0;

    std::span<std::byte> bytes() const { return {memory.get(), size}; }
  };

  static constexpr std::size_t kLargeBytes = std::size_t{2} << 20;

  // An area for moving `bytes`, a whole number of pages, in pieces if it is smaller. A large one is
  // a huge page if the kernel has them, which a disk takes as one segment instead of 512.
  Area take(std::uint64_t bytes);
  void give(Area area);

  bool empty() const { return idle_.empty(); }
  void clear() { idle_.clear(); }

 private:
  std::vector<Area> idle_;
};

}  // namespace tarn::storage
