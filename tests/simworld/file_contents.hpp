// A simulated file's bytes: those that reads see, and those that a power cut would leave.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <memory>
#include <span>
#include <vector>

#include "simworld/random.hpp"
#include "store/storage/disk.hpp"

namespace tarn::sim {

// Copies share their pages, so they are cheap.
class FileContents {
 public:
  std::uint64_t size() const { return size_; }
  std::uint64_t bytes_stored() const { return pages_.size() * storage::kPageSize; }

  void read(std::uint64_t offset, std::span<std::byte> out) const;
  void write(std::uint64_t offset, Bytes bytes);
  void zero(std::uint64_t offset, std::uint64_t size);
  void resize(std::uint64_t size);

  void sync();
  // Leaves each page, and the size, as it was at a random moment since the last sync.
  void lose_power(Random& random);
  // Damages a random sector of a stored page. Gives false if there is none.
  bool corrupt(Random& random);

 private:
  using Page = std::array<std::byte, storage::kPageSize>;
  using PagePointer = std::shared_ptr<const Page>;  // Null for a hole.

  PagePointer page(std::uint64_t number) const;
  void place(std::uint64_t number, PagePointer contents);
  void change(std::uint64_t number, PagePointer contents);
  // Copies `from`, or zeros if it is null, over a range that lies within one page.
  void overwrite(std::uint64_t offset, std::size_t size, const std::byte* from);

  std::uint64_t size_ = 0;
  std::map<std::uint64_t, PagePointer> pages_;
  // What each has been since the last sync, the durable value first.
  std::vector<std::uint64_t> earlier_sizes_;
  std::map<std::uint64_t, std::vector<PagePointer>> earlier_pages_;
};

}  // namespace tarn::sim
