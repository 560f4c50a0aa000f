#include "simworld/file_contents.hpp"

#include <algorithm>
#include <cstring>

namespace tarn::sim {

using storage::kPageSize;

namespace {

constexpr std::size_t kSectorSize = 512;

// Calls `visit(offset, size)` for each part of a range that lies in one page.
template <class Visit>
void for_each_piece(std::uint64_t offset, std::uint64_t size, Visit visit) {
  for (const std::uint64_t end = offset + size; offset < end;) {
    const std::size_t piece = std::min(end - offset, kPageSize - offset % kPageSize);
    visit(offset, piece);
    offset += piece;
  }
}

}  // namespace

FileContents::PagePointer FileContents::page(std::uint64_t number) const {
  const auto found = pages_.find(number);
  return found == pages_.end() ? nullptr : found->second;
}

void FileContents::place(std::uint64_t number, PagePointer contents) {
  if (contents) {
    pages_[number] = std::move(contents);
  } else {
    pages_.erase(number);
  }
}

void FileContents::change(std::uint64_t number, PagePointer contents) {
  earlier_pages_[number].push_back(page(number));
  place(number, std::move(contents));
}

void FileContents::overwrite(std::uint64_t offset, std::size_t size, const std::byte* from) {
  const std::uint64_t number = offset / kPageSize;
  const PagePointer old = page(number);
  if (from == nullptr && !old) return;
  if (from == nullptr && size == kPageSize) return change(number, nullptr);
  auto fresh = old ? std::make_shared<Page>(*old) : std::make_shared<Page>();
  std::byte* const to = fresh->data() + offset % kPageSize;
  from != nullptr ? std::memcpy(to, from, size) : std::memset(to, 0, size);
  change(number, std::move(fresh));
}

void FileContents::read(std::uint64_t offset, std::span<std::byte> out) const {
  for_each_piece(offset, out.size(), [&](std::uint64_t at, std::size_t size) {
    std::byte* const to = out.data() + (at - offset);
    const PagePointer from = page(at / kPageSize);
    from ? std::memcpy(to, from->data() + at % kPageSize, size) : std::memset(to, 0, size);
  });
}

void FileContents::write(std::uint64_t offset, Bytes bytes) {
  for_each_piece(offset, bytes.size(), [&](std::uint64_t at, std::size_t size) {
    overwrite(at, size, bytes.data() + (at - offset));
  });
  if (offset + bytes.size() > size_) resize(offset + bytes.size());
}

void FileContents::zero(std::uint64_t offset, std::uint64_t size) {
  if (pages_.empty()) return;
  const std::uint64_t end = std::min(offset + size, (pages_.rbegin()->first + 1) * kPageSize);
  if (offset >= end) return;
  for_each_piece(offset, end - offset,
                 [&](std::uint64_t at, std::size_t piece) { overwrite(at, piece, nullptr); });
}

void FileContents::resize(std::uint64_t size) {
  if (size < size_) zero(size, storage::round_up_to_page(size_) - size);
  earlier_sizes_.push_back(size_);
  size_ = size;
}

void FileContents::sync() {
  earlier_sizes_.clear();
  earlier_pages_.clear();
}

void FileContents::lose_power(Random& random) {
  const double loss = random.chance(0.4) ? 1 : random.fraction();
  for (const auto& [number, earlier] : earlier_pages_) {
    if (random.chance(loss)) place(number, loss == 1 ? earlier[0] : random.pick(earlier));
  }
  if (!earlier_sizes_.empty() && random.chance(loss)) {
    size_ = loss == 1 ? earlier_sizes_[0] : random.pick(earlier_sizes_);
  }
  zero(size_, std::uint64_t{1} << 62U);
  sync();
}

bool FileContents::corrupt(Random& random) {
  if (pages_.empty()) return false;
  auto& [number, contents] = random.pick(pages_);
  auto damaged = std::make_shared<Page>(*contents);
  // Most of a small file's pages are padding, so the damage goes where the bytes are.
  const auto last = std::find_if(damaged->rbegin(), damaged->rend(),
                                 [](std::byte value) { return value != std::byte{}; });
  const std::size_t at = random.below(std::max<std::size_t>(damaged->rend() - last, 1));
  const auto sector = std::span(*damaged).subspan(at / kSectorSize * kSectorSize, kSectorSize);
  if (random.chance(0.5)) {
    (*damaged)[at] ^= std::byte{1} << random.below(8);
  } else if (random.chance(0.5)) {
    std::ranges::fill(sector, std::byte{});
  } else {
    std::ranges::generate(sector, [&] { return static_cast<std::byte>(random.next()); });
  }
  contents = std::move(damaged);
  zero(size_, kPageSize);
  return true;
}

}  // namespace tarn::sim
