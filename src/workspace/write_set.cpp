#include "workspace/write_set.hpp"

#include <algorithm>

namespace tarn::workspace {

bool BlockWrites::fit(const OpenArray& array) const {
  const auto inside = [&](const std::vector<std::uint32_t>& offsets) {
    return offsets.empty() ||
           *std::max_element(offsets.begin(), offsets.end()) < array.shape.elements();
  };
  const bool fits =
      block < array.layout.block_count() && inside(assignments.offsets) &&
      inside(increments.offsets) && assignments.values.size() == assignments.offsets.size() &&
      assignments.iterations.size() == assignments.offsets.size() &&
      (increments.terms.size() == increments.offsets.size() || increments.terms.size() == 1);
  return fits && (!box || (array.has_box(box->first, box->count) &&
                           box->values.size() ==
                               detail::Lattice{.count = box->count}.size() * array.element_size));
}

DenseWrites::DenseWrites(const OpenArray& array, BlockNumber block)
    : values_(array.shape.bytes()), marks_(array.shape.elements()) {
  std::ranges::fill(marks_.bytes(), std::byte{0});
  const bool padded = array.layout.indices_of(block).count != array.spec.layout.block;
  if (padded) std::ranges::fill(values_.bytes(), std::byte{0});
}

std::size_t DenseWrites::count_marks() const {
  const auto bytes = marks_.bytes();
  if (std::memchr(bytes.data(), 0, bytes.size()) == nullptr) return bytes.size();
  // Marks are 0 or 1, so a multiplication sums a word of them into its top byte.
  std::size_t count = 0;
  std::size_t next = 0;
  for (std::uint64_t word = 0; next + sizeof word <= bytes.size(); next += sizeof word) {
    std::memcpy(&word, &bytes[next], sizeof word);
    count += word * 0x0101010101010101 >> 56;
  }
  return count + std::count(bytes.begin() + next, bytes.end(), std::byte{1});
}

void DenseWrites::mark(const layout::Selection& box) const {
  layout::for_each_row(box, [&](Index offset) {
    std::fill_n(marks() + offset, box.elements.count[3], detail::Mark::kWritten);
  });
}

// Marks mostly come in long runs, so those are skipped or copied whole.
void DenseWrites::fill_unmarked(const OpenArray& array, const std::byte* old) const {
  const std::size_t size = array.element_size;
  const std::size_t count = marks_.bytes().size();
  const auto find = [&](std::size_t from, detail::Mark mark) {
    const auto* found = static_cast<const detail::Mark*>(
        std::memchr(marks() + from, static_cast<int>(mark), count - from));
    return found == nullptr ? count : static_cast<std::size_t>(found - marks());
  };
  for (std::size_t first = 0, end = 0; (first = find(end, detail::Mark::kUnwritten)) < count;) {
    end = find(first, detail::Mark::kWritten);
    std::memcpy(values() + first * size, old + first * size, (end - first) * size);
  }
}

DenseWrites& WriteSet::dense() {
  if (!dense_) dense_.emplace(*array_, block_);
  return *dense_;
}

std::size_t WriteSet::bytes() const {
  constexpr std::size_t kAssignmentBytes = sizeof(std::uint32_t) + sizeof(Bits) + sizeof(Index);
  return (dense_ ? array_->shape.bytes() + array_->shape.elements() : 0) +
         assignment_count_ * kAssignmentBytes + increments_.count() * 2 * sizeof(Bits);
}

void WriteSet::add(BlockWrites writes) {
  assignment_count_ += writes.assignments.offsets.size();
  if (!writes.assignments.offsets.empty()) assignments_.push_back(std::move(writes.assignments));
  increments_.add(std::move(writes.increments));
  if (!writes.box) return;
  const layout::Selection box{array_->spec.layout.block, {writes.box->first, writes.box->count}};
  layout::copy(writes.box->values.data(), layout::Selection::packed(writes.box->count),
               dense().values(), box, array_->element_size);
  dense_->mark(box);
}

// A piece that ran on another worker sends as assignments what would have been dense writes here.
bool WriteSet::covers_block() const {
  const auto size = static_cast<std::size_t>(array_->layout.indices_of(block_).size());
  std::size_t covered = dense_ ? dense_->count_marks() : 0;
  std::size_t most = covered;
  for (const Assignments& batch : assignments_) most += batch.offsets.size();
  if (covered == size || most < size) return covered == size;
  std::vector<bool> seen(array_->shape.elements());
  for (const Assignments& batch : assignments_) {
    for (const std::uint32_t offset : batch.offsets) {
      if (!seen[offset] && !(dense_ && dense_->is_marked(offset))) ++covered;
      seen[offset] = true;
    }
  }
  return covered == size;
}

Change WriteSet::resolve(absl::FunctionRef<Bits(std::uint32_t)> old_element,
                         absl::FunctionRef<Buffer()> old_block) {
  if (covers_block()) return resolve_many(true, old_block);
  const std::size_t count =
      assignment_count_ + increments_.count() + (dense_ ? dense_->count_marks() : 0);
  return count <= overlay_limit(*array_) ? resolve_few(old_element)
                                         : resolve_many(false, old_block);
}

template <class Latest, class Store>
void WriteSet::play_assignments(Latest& latest, Store store) const {
  const layout::Layout& layout = array_->layout;
  for (const Assignments& batch : assignments_) {
    for (std::size_t k = 0; k < batch.offsets.size(); ++k) {
      const std::uint32_t offset = batch.offsets[k];
      Index& winner = latest[offset];
      if (winner == 0 && dense_ && dense_->is_marked(offset))
        winner = layout.position_of(layout.index_of({block_, offset}));
      if (batch.iterations[k] < winner) continue;
      winner = batch.iterations[k];
      store(offset, batch.values[k]);
    }
  }
}

Change WriteSet::resolve_few(absl::FunctionRef<Bits(std::uint32_t)> old_element) {
  Change change;
  const auto store = [&](std::uint32_t offset, Bits value) { change.overlay[offset] = value; };
  for (std::uint32_t offset = 0; dense_ && offset < array_->shape.elements(); ++offset)
    if (dense_->is_marked(offset)) store(offset, array_->load(dense_->values(), offset));
  absl::flat_hash_map<std::uint32_t, Index> latest;
  play_assignments(latest, store);
  const auto load = [&](std::uint32_t offset) {
    if (const auto found = change.overlay.find(offset); found != change.overlay.end())
      return found->second;
    change.uses_old = true;
    return old_element(offset);
  };
  increments_.apply(load, store);
  return change;
}

Change WriteSet::resolve_many(bool covered, absl::FunctionRef<Buffer()> old_block) {
  const OpenArray& array = *array_;
  const BlockMemory block = dense_ || covered ? dense().memory() : BlockMemory(array.shape.bytes());
  const auto store = [&](std::uint32_t offset, Bits value) {
    array.store(block.data(), offset, value);
  };
  if (!covered) {
    const Buffer old = old_block();
    dense_ ? dense_->fill_unmarked(array, old.data())
           : void(std::ranges::copy(old.bytes(), block.data()));
  }
  std::vector<Index> latest(assignments_.empty() ? 0 : array.shape.elements());
  play_assignments(latest, store);
  increments_.apply([&](std::uint32_t offset) { return array.load(block.data(), offset); }, store);
  return {.whole = block.freeze(), .uses_old = !covered};
}

Buffer with_overlay(const OpenArray& array, const Buffer& block, const Overlay& overlay) {
  if (overlay.empty()) return block;
  const BlockMemory copy(block.size());
  std::ranges::copy(block.bytes(), copy.data());
  for (const auto& [offset, value] : overlay) array.store(copy.data(), offset, value);
  return copy.freeze();
}

}  // namespace tarn::workspace
