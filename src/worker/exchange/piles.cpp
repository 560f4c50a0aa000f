#include "worker/exchange/piles.hpp"

#include <algorithm>

namespace tarn::exchange {
namespace {

// The open pages of four types of record then fit their ration.
constexpr std::size_t kPagesInAllowance = std::size_t{32} * kMostRanges;
constexpr std::size_t kSmallestPage = std::size_t{32} << 10;
constexpr std::size_t kLargestPage = std::size_t{512} << 10;

}  // namespace

Result<Buffer> Piles::Sheet::hold() const {
  const Result<Buffer> whole = open ? open->freeze() : page.hold();
  if (!whole.ok()) return whole.status();
  return whole->slice(0, used + Packing::kSlackBytes);
}

Piles::Piles(workspace::Pager& pager, std::size_t most_bytes)
    : pager_(pager),
      page_bytes_(std::clamp(std::bit_floor(pager.allowance() / kPagesInAllowance), kSmallestPage,
                             kLargestPage)),
      open_bytes_(pager, most_bytes) {}

std::size_t Piles::add(const Batch& batch, std::uint64_t block_count, bool is_own,
                       std::uint64_t ranges) {
  std::size_t given = 0;
  auto next = piles_.begin();
  for_each_part(batch.type, batch.parts.bytes(), [&](Part part) {
    if ((ranges >> part.range & 1) == 0) return;
    const std::uint32_t first = part.range << batch.range_bits;
    const std::uint32_t last = first + ((1U << batch.range_bits) - 1);
    next = piles_.try_emplace(next, QueueKey::of(batch.type, last, batch.access),
                              Pile{first, block_count});
    Pile& pile = (next++)->second;
    pile.count += part.count;
    pile.own += is_own ? part.count : 0;
    for (bool has_filled_page = false; part.count > 0; has_filled_page = true) {
      if (pile.sheets.empty() || !pile.sheets.back().open) pile.sheets.emplace_back();
      Sheet& sheet = pile.sheets.back();
      grow(sheet, has_filled_page ? page_bytes_ : sheet.used + room_for(part));
      sheet.count += part.count;
      sheet.used += copy_part(part, sheet.open->bytes().subspan(sheet.used));
      sheet.count -= part.count;
      if (part.count > 0) given += close(sheet);
    }
  });
  if (!open_bytes_.has_used()) return given;
  for (auto& [key, pile] : piles_) given += close(pile.sheets.back());
  return given;
}

// A sheet starts small, as most loops have few records.
void Piles::grow(Sheet& sheet, std::size_t bytes) {
  const std::size_t size = sheet.open ? sheet.open->bytes().size() : 0;
  if (size >= std::min(bytes, page_bytes_)) return;
  workspace::BlockMemory larger(std::min(std::bit_ceil(bytes), page_bytes_));
  if (sheet.open) std::memcpy(larger.data(), sheet.open->data(), sheet.used);
  open_bytes_.take(larger.bytes().size() - size);
  sheet.open = std::move(larger);
}

std::size_t Piles::close(Sheet& sheet) {
  if (!sheet.open) return 0;
  const std::size_t size = sheet.open->bytes().size();
  const std::size_t needed = in_whole_pages(sheet.used + Packing::kSlackBytes);
  const Buffer contents = std::exchange(sheet.open, {})->freeze();
  open_bytes_.give_back(size);
  const workspace::Pager::Fresh fresh =
      needed >= size ? pager_.adopt(contents) : pager_.allocate(needed);
  if (needed < size) std::memcpy(fresh.memory.data(), contents.data(), needed);
  sheet.page = fresh.page;
  return sheet.page.size();
}

void Piles::add_all(Piles& other) {
  while (!other.piles_.empty()) other.move_to(*this, other.piles_.begin());
}

void Piles::move_to(Piles& other, Map::const_iterator pile) {
  const QueueKey key = pile->first;
  Pile more = std::move(piles_.extract(key).mapped());
  close(more.sheets.back());
  Pile& all = other.piles_.try_emplace(key, Pile{more.first_block, more.block_count}).first->second;
  all.count += more.count;
  all.own += more.own;
  all.sheets.insert(all.sheets.begin(), more.sheets.begin(), more.sheets.end());
}

Piles::Pile Piles::take(Map::const_iterator from, std::size_t count) {
  Pile& rest = piles_.at(from->first);
  Pile taken{rest.first_block, rest.block_count};
  for (; taken.count < count && !rest.sheets.empty(); rest.sheets.pop_back()) {
    const Sheet& sheet = taken.sheets.emplace_back(std::move(rest.sheets.back()));
    taken.count += sheet.count;
    if (sheet.open) open_bytes_.give_back(sheet.open->bytes().size());
  }
  taken.own = rest.own * taken.count / rest.count;
  rest.own -= taken.own;
  rest.count -= taken.count;
  if (rest.count == 0) piles_.erase(from);
  return taken;
}

}  // namespace tarn::exchange
