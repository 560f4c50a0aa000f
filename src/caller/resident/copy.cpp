#include "caller/resident/copy.hpp"

#include "base/check.hpp"
#include "base/layout/overlap.hpp"

namespace tarn::resident {
namespace {

// A known block with this share of its elements written is cheaper to send whole.
constexpr std::uint32_t kDense = 8;

}  // namespace

bool Copy::can_hold(const loops::KnownArray& array) {
  return !array.layout.is_cyclic() && !array.spec.is_transient() && array.layout.size() > 0 &&
         array.layout.size() <= UINT32_MAX &&
         array.layout.block_count() < 1 << (flat::Entry::kPlaceShift - flat::Entry::kBlockShift);
}

std::size_t Copy::most_bytes(const loops::KnownArray& array) {
  return array.layout.size() * (2 * array.element_size + sizeof(Mark) + sizeof(Touched)) +
         array.layout.block_count() * sizeof(Changes);
}

Copy::Copy(loops::Arrays::Pointer given)
    : array(std::move(given)),
      extents(array->spec.layout.extents),
      count(array->layout.size()),
      values(bytes()),
      draft(bytes()),
      states(array->layout.block_count()),
      marks_(count),
      changes_(states.size()) {
  for (BlockNumber block = 0; block < changes_.size(); ++block)
    changes_[block].size = array->layout.indices_of(block).size();
}

void Copy::note_in_part(BlockNumber block, Index position, bool adds) {
  Changes& changes = changes_[block];
  const Mark earlier = mark(position);
  if (earlier == kUntouched)
    changes.touched.push_back({static_cast<std::uint32_t>(position), array->load(at(position), 0)});
  if (earlier != kAssigned) {
    TARN_CHECK(!adds || may_add(block, position));
    mark(position) = adds ? kAdded : kAssigned;
    changes.assigned += adds ? 0 : 1;
  }
  if (changes.assigned == changes.size ||
      (states[block] == BlockState::kKnown && changes.touched.size() > changes.size / kDense))
    make_whole(block);
}

void Copy::make_whole(BlockNumber block) {
  Changes& changes = changes_[block];
  for (const Touched& touched : std::exchange(changes.touched, {}))
    mark(touched.position) = kUntouched;
  changes.is_whole = true;
  states[block] = BlockState::kKnown;
}

void Copy::note(std::span<const Touch> touches) {
  for (const Touch& touch : touches) {
    const bool is_known = states[touch.block] == BlockState::kKnown;
    Changes& changes = changes_[touch.block];
    if (is_known || !touch.adds) changes.coming += touch.count;
    if (changes.coming >= (is_known ? changes.size / kDense + 1 : changes.size))
      make_whole(touch.block);
  }
  for (const Touch& touch : touches) {
    changes_[touch.block].coming = 0;
    for (Index k = 0; k < touch.count && !goes_back_whole(touch.block); ++k)
      note_in_part(touch.block, touch.position + k, touch.adds);
  }
}

void Copy::note_all_assigned() {
  for (BlockNumber block = 0; block < changes_.size(); ++block) make_whole(block);
  is_all_known = true;
}

std::vector<BlockNumber> Copy::changed_blocks() const {
  std::vector<BlockNumber> blocks;
  for (BlockNumber block = 0; block < changes_.size(); ++block)
    if (changes_[block].is_whole || !changes_[block].touched.empty()) blocks.push_back(block);
  return blocks;
}

workspace::BlockWrites Copy::writes_to(BlockNumber block) const {
  workspace::BlockWrites writes{.slot = array->spec.slot, .block = block};
  const bool is_known = states[block] == BlockState::kKnown;
  if (goes_back_whole(block)) {
    TARN_CHECK(is_known);
    const layout::Overlap overlap = layout::overlap_of(array->layout, block, {{}, extents});
    const MutableBuffer packed(overlap.size() * array->element_size);
    layout::copy(values.data(), {extents, overlap.in_region}, packed.data(),
                 layout::Selection::packed(overlap.in_block.count), array->element_size);
    writes.box = {overlap.in_block.first, overlap.in_block.count, packed.freeze()};
    return writes;
  }
  // With one row, an offset is found without dividing.
  const Index corner = count == extents[3] ? array->layout.indices_of(block).first[3] : -1;
  for (const auto [position, before] : changes_[block].touched) {
    const std::uint32_t offset =
        corner >= 0 ? position - corner
                    : array->layout.place_of(detail::Lattice{.count = extents}.at(position)).offset;
    const Bits now = array->load(at(position), 0);
    if (is_known || mark(position) == kAssigned) {
      writes.assignments.offsets.push_back(offset);
      writes.assignments.values.push_back(now);
      writes.assignments.iterations.push_back(0);
    } else {
      TARN_CHECK(!is_float());
      writes.increments.offsets.push_back(offset);
      writes.increments.terms.push_back(now - before);
    }
  }
  return writes;
}

void Copy::forget_changes() {
  for (Changes& changes : changes_) {
    for (const Touched& touched : changes.touched) mark(touched.position) = kUntouched;
    changes = {.size = changes.size};
  }
}

}  // namespace tarn::resident
