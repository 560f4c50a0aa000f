#include "worker/launch/pinned_blocks.hpp"

#include <sys/mman.h>

namespace tarn::worker {
namespace {

// However large they are, or a body that reads a few arrays would do nothing but load them.
constexpr std::ptrdiff_t kFewestBlocks = 4;
constexpr std::size_t kEntriesInPage = 4096 / sizeof(std::uintptr_t);

bool is_vast(const View& view) {
  return view.array->layout.block_count() > workspace::kMostBlocksInSmallTable;
}

}  // namespace

void PinnedBlocks::take_seat() {
  static std::atomic<std::uint32_t> taken = 0;
  own_seat = ++taken;
}

PinnedBlocks::PinnedBlocks(const workspace::Snapshot& snapshot, workspace::Slot slots,
                           const void* no_blocks)
    : views_(slots), tables_(slots, static_cast<const std::uintptr_t*>(no_blocks)) {
  for (workspace::Slot slot = 0; slot < slots; ++slot)
    views_[slot] = {snapshot.array(slot), static_cast<const std::byte* const*>(no_blocks),
                    tables_[slot]};
}

void PinnedBlocks::take(const workspace::BlockKey& key, Buffer contents) {
  const auto [slot, block] = key;
  View& view = views_[slot];
  if (view.find(block) != nullptr) return;
  const layout::Layout& layout = view.array->layout;
  own_tables_.resize(views_.size());
  Tables& own = own_tables_[slot];
  if (own.blocks.data() == nullptr) {
    own = {decltype(own.blocks)(layout.block_count()), decltype(own.shifted)(layout.block_count())};
    view.blocks = own.blocks.data();
    tables_[slot] = view.shifted = own.shifted.data();
  }
  own.blocks[block] = contents.data();
  own.shifted[block] = reinterpret_cast<std::uintptr_t>(contents.data()) -
                       layout.shift_of(block) * view.array->element_size;
  if (is_vast(view)) {
    pages_used_.emplace(slot, block / kEntriesInPage);
    newest_.emplace_back(key, contents);
    if (std::ssize(newest_) > kFewestBlocks) newest_.pop_front();
  }
  if (workspace::is_zero_block(contents)) return;
  bytes_ += contents.size();
  held_.emplace_back(key, std::move(contents));
}

void PinnedBlocks::clear_vast_tables() {
  std::erase_if(held_, [&](const auto& entry) {
    const bool goes = is_vast(views_[entry.first.first]);
    if (goes) bytes_ -= entry.second.size();
    return goes;
  });
  for (workspace::Slot slot = 0; slot < own_tables_.size(); ++slot) {
    const Tables& own = own_tables_[slot];
    if (own.blocks.data() == nullptr || !is_vast(views_[slot])) continue;
    const std::size_t bytes = views_[slot].array->layout.block_count() * sizeof(std::uintptr_t);
    TARN_CHECK(madvise(own.blocks.data(), bytes, MADV_DONTNEED) == 0 &&
               madvise(own.shifted.data(), bytes, MADV_DONTNEED) == 0);
  }
  pages_used_.clear();
  for (auto& [key, contents] : std::exchange(newest_, {})) take(key, std::move(contents));
  detail::context.window = {};
}

void PinnedBlocks::let_go(const workspace::Pager& pager, std::size_t least_bytes) {
  shortages_ = pager.shortages();
  keep_at_most(std::max(bytes_ / 2, least_bytes), kFewestBlocks);
}

void PinnedBlocks::let_go_of(workspace::Slot slot) {
  std::size_t kept_bytes = bytes_;
  const auto others = std::ranges::stable_partition(held_, [&](const auto& entry) {
    if (entry.first.first == slot) kept_bytes -= entry.second.size();
    return entry.first.first == slot;
  });
  keep_at_most(kept_bytes, std::ssize(others));
}

void PinnedBlocks::keep_at_most(std::size_t kept_bytes, std::ptrdiff_t fewest_blocks) {
  auto next = held_.begin();
  for (; bytes_ > kept_bytes && held_.end() - next > fewest_blocks; ++next) {
    const auto [slot, block] = next->first;
    own_tables_[slot].blocks[block] = nullptr;
    own_tables_[slot].shifted[block] = 0;
    bytes_ -= next->second.size();
  }
  held_.erase(held_.begin(), next);
  std::erase_if(newest_, [&](const auto& entry) {
    return views_[entry.first.first].find(entry.first.second) == nullptr;
  });
  detail::context.window = {};
}

}  // namespace tarn::worker
