#include "worker/workspace/draft.hpp"

#include <algorithm>

namespace tarn::workspace {
namespace {

Index count_shared(const detail::Lattice& one, const detail::Lattice& other) {
  Index count = 1;
  for (int a = 0; a < kMaxRank; ++a) {
    const Index end = std::min(one.first[a] + one.count[a], other.first[a] + other.count[a]);
    count *= std::max<Index>(end - std::max(one.first[a], other.first[a]), 0);
  }
  return count;
}

// `form` is a size or a shape.
Result<BlockMemory> hold_or_make(Page& page, Pager& pager, const auto& form, bool zeroed) {
  if (!page.empty()) return page.hold_to_write();
  Pager::Fresh fresh = pager.allocate(form);
  if (zeroed) std::memset(fresh.memory.data(), 0, fresh.page.size());
  page = std::move(fresh.page);
  return std::move(fresh.memory);
}

}  // namespace

std::size_t count_marks(Bytes marks) {
  if (std::memchr(marks.data(), 0, marks.size()) == nullptr) return marks.size();
  // Marks are 0 or 1, so a multiplication sums a word of them into its top byte.
  std::size_t count = 0;
  std::size_t next = 0;
  for (std::uint64_t word = 0; next + sizeof word <= marks.size(); next += sizeof word) {
    std::memcpy(&word, &marks[next], sizeof word);
    count += word * 0x0101010101010101 >> 56;
  }
  return count + std::ranges::count(marks.subspan(next), std::byte{1});
}

void DenseWrites::mark(const layout::Selection& box) const {
  layout::for_each_row(box, [&](Index offset) {
    std::fill_n(marks() + offset, box.elements.count[3], detail::Mark::kWritten);
  });
}

std::size_t DenseWrites::find(std::size_t from, detail::Mark mark) const {
  const std::size_t count = marks_.bytes().size();
  const auto* found = static_cast<const detail::Mark*>(
      std::memchr(marks() + from, static_cast<int>(mark), count - from));
  return found == nullptr ? count : static_cast<std::size_t>(found - marks());
}

// Marks mostly come in long runs, so those are skipped or copied whole.
void DenseWrites::fill_unmarked(const OpenArray& array, const std::byte* old) const {
  const std::size_t size = array.element_size;
  const std::size_t count = marks_.bytes().size();
  for (std::size_t first = 0, end = 0; (first = find(end, detail::Mark::kUnwritten)) < count;) {
    end = find(first, detail::Mark::kWritten);
    std::memcpy(values() + first * size, old + first * size, (end - first) * size);
  }
}

struct Draft::Opening {
  Opening(std::shared_ptr<Draft> draft, BlockMemory marks)
      : draft(std::move(draft)), marks(std::move(marks)) {}
  Opening(const Opening&) = delete;
  ~Opening() { draft->close(marks); }

  std::shared_ptr<Draft> draft;
  BlockMemory marks;
};

Draft::Draft(const OpenArray& array, BlockNumber block, Pager& pager,
             std::shared_ptr<Upload> upload)
    : array_(array),
      pager_(pager),
      block_(block),
      size_(array.layout.indices_of(block).size()),
      upload_(std::move(upload)) {}

Draft::Draft(const OpenArray& array, BlockNumber block, Pager& pager, ElementType type)
    : Draft(array, block, pager, nullptr) {
  type_ = type;
}

Result<DenseWrites> Draft::open() {
  const std::lock_guard lock(mutex_);
  TARN_CHECK(!is_unmarked_ || written_ == size_);
  const Result<BlockMemory> values = hold_values();
  if (!values.ok()) return values.status();
  const bool was_complete = marks_.empty() && written_ == size_;
  const Result<BlockMemory> marks = hold_or_make(marks_, pager_, array_.shape.elements(), true);
  if (!marks.ok()) return marks.status();
  ++openings_;
  const DenseWrites dense(*values,
                          {{std::make_shared<Opening>(shared_from_this(), *marks), marks->data()},
                           marks->bytes().size()});
  if (was_complete)
    dense.mark({array_.spec.layout.block, {.count = array_.layout.indices_of(block_).count}});
  return dense;
}

Result<BlockMemory> Draft::open_unmarked() {
  const std::lock_guard lock(mutex_);
  TARN_CHECK(marks_.empty() && written_ < size_);
  is_unmarked_ = true;
  return hold_values();
}

bool Draft::note_filled(const detail::Lattice& box) {
  const std::lock_guard lock(mutex_);
  TARN_CHECK(is_unmarked_ && written_ < size_);
  TARN_CHECK(count_shared(box, {.count = array_.layout.indices_of(block_).count}) == box.size());
  for (const detail::Lattice& earlier : filled_) TARN_CHECK(count_shared(box, earlier) == 0);
  written_ += box.size();
  filled_.push_back(box);
  if (written_ < size_) return false;
  filled_ = std::vector<detail::Lattice>();
  allow_upload();
  return true;
}

Status Draft::put(const BoxWrite& box) {
  const layout::Selection selection{array_.spec.layout.block, {box.first, box.count}};
  const Result<DenseWrites> dense = open();
  if (!dense.ok()) return dense.status();
  layout::copy(box.values.data(), layout::Selection::packed(box.count), dense->values(), selection,
               array_.element_size);
  dense->mark(selection);
  return {};
}

void Draft::adopt(Page whole) {
  const std::lock_guard lock(mutex_);
  TARN_CHECK(values_.empty() && whole.size() == array_.shape.bytes());
  values_ = std::move(whole);
  written_ = size_;
}

void Draft::finish() {
  const std::lock_guard lock(mutex_);
  allow_upload();
}

std::size_t Draft::count_written() {
  const std::lock_guard lock(mutex_);
  return openings_ == 0 ? written_ : count_marks(marks_.hold_at_once().bytes());
}

Result<BlockMemory> Draft::hold_values() {
  return hold_or_make(values_, pager_, codec::BlockShape{type_, array_.shape.extents},
                      size_ != array_.shape.elements());
}

void Draft::allow_upload() {
  if (upload_) values_.plan_upload(std::exchange(upload_, nullptr));
}

// The marks are counted while they are still in cache, and the next block reuses their memory.
void Draft::close(const BlockMemory& marks) {
  const std::lock_guard lock(mutex_);
  if (--openings_ > 0) return;
  written_ = count_marks(marks.bytes());
  if (written_ != size_) return;
  marks_ = {};
  allow_upload();
}

}  // namespace tarn::workspace
