#include "worker/workspace/write_set.hpp"

#include <algorithm>
#include <limits>

#include "worker/workspace/own_terms.hpp"

namespace tarn::workspace {

bool BlockWrites::fit(const OpenArray& array) const {
  const bool fits =
      block < array.layout.block_count() && assignments.fit(array) &&
      std::ranges::all_of(increments.offsets,
                          [elements = array.shape.elements()](std::uint32_t offset) {
                            return offset < kTags && (offset & ~kTags) < elements;
                          }) &&
      (increments.terms.size() == increments.offsets.size() || increments.terms.size() == 1);
  return fits && (!box || (array.has_box(box->first, box->count) &&
                           box->values.size() ==
                               detail::Lattice{.count = box->count}.size() * array.element_size));
}

const std::shared_ptr<Draft>& WriteSet::draft() {
  if (!draft_) draft_ = std::make_shared<Draft>(*array_, block_, *pager_, std::move(upload_));
  return draft_;
}

const std::shared_ptr<Draft>& WriteSet::own_terms() {
  if (!own_terms_)
    own_terms_ =
        std::make_shared<Draft>(*array_, block_, *pager_, type_of_terms(array_->spec.type));
  return own_terms_;
}

WriteSet::Scattered& WriteSet::scattered() {
  if (!scattered_) scattered_ = std::make_unique<Scattered>(Scattered{Increments(array_->shape)});
  return *scattered_;
}

std::size_t WriteSet::listed_bytes() const {
  constexpr std::size_t kBatchBytes = 208;
  if (!scattered_) return 0;
  return assignments().size() * kBatchBytes + scattered_->assignment_bytes +
         scattered_->increments.count() * 2 * sizeof(Bits);
}

void WriteSet::add(Assignments assignments, TermList increments) {
  Scattered& all = scattered();
  all.assignment_count += assignments.count(*array_);
  all.assignment_bytes += assignments.bytes();
  if (!assignments.empty()) all.assignments.push_back(std::move(assignments));
  if (all.assignment_count > 2 * array_->shape.elements()) keep_only_winners();
  all.increments.add(std::move(increments));
}

void WriteSet::keep_only_winners() {
  constexpr Index kNone = std::numeric_limits<Index>::min();
  std::vector<std::pair<Index, Bits>> latest(array_->shape.elements(), {kNone, 0});
  for (const Assignments& batch : std::exchange(scattered().assignments, {})) {
    batch.for_each(*array_, [&](std::uint32_t offset, Bits value, Index iteration) {
      if (iteration >= latest[offset].first) latest[offset] = {iteration, value};
    });
  }
  Assignments& winners = scattered().assignments.emplace_back();
  for (std::uint32_t offset = 0; offset < latest.size(); ++offset) {
    if (latest[offset].first == kNone) continue;
    winners.offsets.push_back(offset);
    winners.iterations.push_back(latest[offset].first);
    winners.values.push_back(latest[offset].second);
  }
  scattered().assignment_count = winners.offsets.size();
  scattered().assignment_bytes = winners.bytes();
}

WriteSet::Lists WriteSet::take_lists() {
  scattered().assignment_count = scattered().assignment_bytes = 0;
  return {std::exchange(scattered().assignments, {}), scattered().increments.take()};
}

Payload WriteSet::pack() { return wire::encode(take_lists()); }

// What was packed came first, and among an iteration's assignments the last wins.
Status WriteSet::unpack() {
  if (!is_packed()) return {};
  const auto add_all = [this](Lists lists) {
    for (Assignments& batch : lists.assignments) add(std::move(batch), {});
    add({}, std::move(lists.increments));
  };
  Lists newest = take_lists();
  for (const Packed& packed : scattered().packed) packed.page.ask_ahead();
  for (const Packed& packed : std::exchange(scattered().packed, {})) {
    const Result<Buffer> bytes = packed.page.hold();
    if (!bytes.ok()) return bytes.status();
    std::optional<Lists> lists = wire::decode<Lists>(bytes->slice(packed.offset, packed.size));
    TARN_CHECK(lists.has_value());
    add_all(std::move(*lists));
  }
  add_all(std::move(newest));
  return {};
}

bool WriteSet::is_only_a_complete_draft() const {
  return !is_packed() && listed_bytes() == 0 && !own_terms_ && draft_ && draft_->is_complete();
}

bool WriteSet::surely_covers_block() const {
  if (!draft_) return covers_block(nullptr);
  if (draft_->is_complete()) return true;
  if (assignments().empty() || pager_->is_paging()) return false;
  const Result<DenseWrites> dense = draft_->open();
  return dense.ok() && covers_block(&*dense);
}

// A piece that ran on another worker sends as assignments what would have been dense writes here.
bool WriteSet::covers_block(const DenseWrites* dense) const {
  const auto size = static_cast<std::size_t>(array_->layout.indices_of(block_).size());
  const std::size_t covered = dense != nullptr ? draft_->count_written() : 0;
  if (covered == size || (scattered_ && scattered_->is_covered)) return true;
  if (!scattered_ || covered + scattered_->assignment_count < size) return false;
  std::vector<detail::Mark> marks(array_->shape.elements());
  if (dense != nullptr) std::copy_n(dense->marks(), marks.size(), marks.data());
  for (const Assignments& batch : assignments()) batch.mark(marks.data());
  return scattered_->is_covered = count_marks(std::as_bytes(std::span(marks))) == size;
}

Result<Edit> WriteSet::resolve(absl::FunctionRef<Bits(std::uint32_t)> old_element,
                               absl::FunctionRef<Buffer()> old_block) {
  if (is_only_a_complete_draft()) return Edit{draft_->values()};
  if (Status status = unpack(); !status.ok()) return status;
  std::optional<DenseWrites> opened, terms;
  for (const auto& [draft, into] : {std::pair(draft_.get(), &opened), {own_terms_.get(), &terms}}) {
    if (draft == nullptr) continue;
    Result<DenseWrites> held = draft->open();
    if (!held.ok()) return held.status();
    *into = std::move(*held);
  }
  const DenseWrites* dense = opened ? &*opened : nullptr;
  const bool covered = covers_block(dense);
  const std::size_t count = count_listed() + (draft_ ? draft_->count_written() : 0) +
                            (terms ? own_terms_->count_written() : 0);
  const bool is_few = !covered && count <= overlay_limit(*array_);
  if (terms) {
    // All of an element's terms must be summed before it is rounded.
    TermList list = scattered().increments.take();
    is_few ? list_own_terms(*array_, *terms, list) : list_own_terms_beside(*array_, *terms, list);
    scattered().increments.add(std::move(list));
  }
  if (is_few) return resolve_few(dense, old_element);
  return resolve_many(dense, terms ? &*terms : nullptr, covered, old_block);
}

template <class Latest, class Store>
void WriteSet::play_assignments(const DenseWrites* dense, Latest& latest, Store store) const {
  const layout::Layout& layout = array_->layout;
  for (const Assignments& batch : assignments()) {
    batch.for_each(*array_, [&](std::uint32_t offset, Bits value, Index iteration) {
      Index& winner = latest[offset];
      if (winner == 0 && dense != nullptr && dense->is_marked(offset))
        winner = layout.position_of(layout.index_of({block_, offset}));
      if (iteration < winner) return;
      winner = iteration;
      store(offset, value);
    });
  }
}

Edit WriteSet::resolve_few(const DenseWrites* dense,
                           absl::FunctionRef<Bits(std::uint32_t)> old_element) {
  Edit edit;
  const auto store = [&](std::uint32_t offset, Bits value) { edit.overlay[offset] = value; };
  for (std::uint32_t offset = 0; dense != nullptr && offset < array_->shape.elements(); ++offset)
    if (dense->is_marked(offset)) store(offset, array_->load(dense->values(), offset));
  absl::flat_hash_map<std::uint32_t, Index> latest;
  play_assignments(dense, latest, store);
  const auto load = [&](std::uint32_t offset) {
    if (const auto found = edit.overlay.find(offset); found != edit.overlay.end())
      return found->second;
    edit.uses_old = true;
    return old_element(offset);
  };
  scattered().increments.apply(load, store);
  return edit;
}

Result<Edit> WriteSet::resolve_many(const DenseWrites* dense, const DenseWrites* terms,
                                    bool covered, absl::FunctionRef<Buffer()> old_block) {
  const OpenArray& array = *array_;
  const Result<BlockMemory> memory =
      dense != nullptr ? draft_->values().hold_to_write() : draft()->open_unmarked();
  if (!memory.ok()) return memory.status();
  std::byte* block = memory->data();
  const auto store = [&](std::uint32_t offset, Bits value) { array.store(block, offset, value); };
  if (terms != nullptr && dense == nullptr && assignments().empty()) {
    add_own_terms(array, *std::exchange(terms, nullptr), old_block().data(), block);
  } else if (!covered) {
    const Buffer old = old_block();
    dense != nullptr ? dense->fill_unmarked(array, old.data())
                     : void(std::copy_n(old.data(), old.size(), block));
  }
  if (dense == nullptr && std::ranges::all_of(assignments(), [](const Assignments& batch) {
        return batch.offsets.empty();
      })) {
    store_sheets(array, assignments(), block);
  } else if (!assignments().empty()) {
    const BlockMemory winners(array.shape.elements() * sizeof(Index));
    std::ranges::fill(winners.bytes(), std::byte{0});
    auto* latest = reinterpret_cast<Index*>(winners.data());
    play_assignments(dense, latest, store);
  }
  if (terms != nullptr) add_own_terms(array, *terms, block, block);
  scattered().increments.apply([&](std::uint32_t offset) { return array.load(block, offset); },
                               store);
  dense != nullptr ? draft_->finish()
                   : void(draft_->note_filled({.count = array.layout.indices_of(block_).count}));
  return Edit{.whole = draft_->values(), .uses_old = !covered};
}

void store_overlay(const OpenArray& array, const Overlay& overlay, const BlockMemory& block) {
  for (const auto& [offset, value] : overlay) array.store(block.data(), offset, value);
}

void copy_with_overlay(const OpenArray& array, const Buffer& block, const Overlay& overlay,
                       const BlockMemory& copy) {
  std::copy_n(block.data(), block.size(), copy.data());
  store_overlay(array, overlay, copy);
}

Buffer with_overlay(const OpenArray& array, const Buffer& block, const Overlay& overlay) {
  if (overlay.empty()) return block;
  const BlockMemory copy(block.size());
  copy_with_overlay(array, block, overlay, copy);
  return copy.freeze();
}

}  // namespace tarn::workspace
