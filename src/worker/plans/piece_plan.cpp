#include "worker/plans/piece_plan.hpp"

#include <algorithm>

namespace tarn::worker {
namespace {

using detail::planned::Noted;
using AccessKind = detail::staged::Kind;

constexpr int kDown = kMaxRank - 2, kAlong = kMaxRank - 1;
constexpr Index kFewestInBox = 8;  // On average,
constexpr Index kSpareBoxes = 16;  // beside these.

AccessKind kind_noted(const Noted& noted) {
  return kind_of(static_cast<detail::staged::Tag>(noted.tag));
}

Point4 within_block(const workspace::OpenArray& array, Point4 index) {
  for (int a = 0; a < kMaxRank; ++a) index[a] %= array.spec.layout.block[a];
  return index;
}

PiecePlan::Source hull(PiecePlan::Source one, const PiecePlan::Source& other) {
  for (int a = 0; a < kMaxRank; ++a) {
    const Index end = std::max(one.first[a] + one.count[a], other.first[a] + other.count[a]);
    one.first[a] = std::min(one.first[a], other.first[a]);
    one.count[a] = end - one.first[a];
  }
  return one;
}

// Parts are joined where that takes in few elements more.
std::uint32_t add_source(std::vector<PiecePlan::Source>& sources, const PiecePlan::Source& part) {
  constexpr Index kSlack = 8;
  auto found = std::ranges::find_if(sources, [&](const PiecePlan::Source& known) {
    return known.key == part.key && hull(known, part).size() <= known.size() + part.size() + kSlack;
  });
  if (found == sources.end()) found = sources.insert(found, part);
  *found = hull(*found, part);
  return found - sources.begin();
}

// The runs will be marked as written, so each must be of iterations of its own.
void join_runs(PiecePlan::Target& target, Index block_elements) {
  std::ranges::sort(target.runs);
  std::uint32_t end = 0;
  for (const auto& [offset, count] : std::exchange(target.runs, {})) {
    TARN_CHECK(offset >= end && offset + count <= block_elements);
    if (target.runs.empty() || offset != end) target.runs.emplace_back(offset, 0);
    target.runs.back().second += count;
    end = offset + count;
  }
}

}  // namespace

std::size_t PiecePlan::bytes() const {
  const auto bytes_of = [](const auto& list) { return list.capacity() * sizeof list.front(); };
  std::size_t total = sizeof(PiecePlan) + bytes_of(sources) + bytes_of(targets) + bytes_of(boxes) +
                      bytes_of(reads) + bytes_of(writes);
  for (const Target& target : targets) total += bytes_of(target.runs);
  return total;
}

bool PiecePlanner::add(std::span<const Noted> noted) {
  for (auto first = noted.begin(), end = first; end != noted.end(); first = ++end, ++added_) {
    while (kind_noted(*end) != AccessKind::kEnd) ++end;
    if ((row_.empty() || !lengthen(row_.back(), {first, end})) && !begin_box({first, end}))
      return false;
  }
  const detail::Stretch& iterations = piece_.iterations;
  if ((iterations.begin + added_) % iterations.lattice.count[kAlong] == 0) end_row();
  return std::ssize(boxes_) + std::ssize(row_) <= kSpareBoxes + iterations.count / kFewestInBox;
}

bool PiecePlanner::lengthen(OpenBox& box, std::span<const Noted> accesses) const {
  if (accesses.size() != box.uses.size()) return false;
  if (box.count == 1) {
    box.room = piece_.iterations.count;
    for (std::size_t k = 0; k < accesses.size(); ++k) {
      Use& use = box.uses[k];
      const Index at = use.index[kAlong];
      use.step =
          value(accesses[k].index[kAlong]) == at && kind_of(use.tag) == AccessKind::kRead ? 0 : 1;
      if (use.step == 0) continue;
      const catalog::LayoutSpec& spec = use.array->spec.layout;
      const auto block =
          static_cast<Index>(use.array->layout.axes()[kAlong].block_extent.divide(at));
      box.room =
          std::min({box.room, (block + 1) * spec.block[kAlong] - at, spec.extents[kAlong] - at});
    }
  }
  bool differs = box.count == box.room;
  for (std::size_t k = 0; k < accesses.size(); ++k) {
    const Use& use = box.uses[k];
    const auto& [tag, index] = accesses[k];
    differs |= ((value(tag) ^ static_cast<Index>(use.tag)) | (value(index[0]) ^ use.index[0]) |
                (value(index[1]) ^ use.index[1]) | (value(index[2]) ^ use.index[2]) |
                (value(index[3]) ^ (use.index[3] + box.count * use.step))) != 0;
  }
  if (!differs) ++box.count;
  return !differs;
}

bool PiecePlanner::begin_box(std::span<const Noted> accesses) {
  OpenBox& box = row_.emplace_back(OpenBox{.position = added_});
  box.uses.reserve(accesses.size());
  std::array<Slot, detail::planned::kMostWrites> written{};
  auto* written_end = written.begin();
  for (const auto& [tag, index] : accesses) {
    Use& use = box.uses.emplace_back(
        Use{static_cast<detail::staged::Tag>(tag),
            {value(index[0]), value(index[1]), value(index[2]), value(index[3])}});
    const Slot slot = slot_of(use.tag);
    use.array = find_array_(slot);
    if (use.array == nullptr || use.array->layout.is_cyclic() ||
        !use.array->layout.contains(use.index) ||
        std::find(written.begin(), written_end, slot) != written_end)
      return false;
    use.place = use.array->layout.place_of(use.index);
    if (kind_of(use.tag) == AccessKind::kRead) continue;
    if (written_end == written.end() || use.index != piece_.iterations.at(added_) ||
        use.array->spec.layout != loop_.spec())
      return false;
    *written_end++ = slot;
  }
  return std::ssize(accesses) - (written_end - written.begin()) <= detail::planned::kMostReads;
}

// Both are known to lie within their blocks.
bool PiecePlanner::deepen(OpenBox& box, const OpenBox& row) {
  if (box.count != row.count || box.uses.size() != row.uses.size()) return false;
  for (std::size_t k = 0; k < box.uses.size(); ++k) {
    Use& use = box.uses[k];
    const Use& below = row.uses[k];
    if (box.rows == 1) use.row_step = below.index[kDown] == use.index[kDown] ? 0 : 1;
    Point4 expected = use.index;
    expected[kDown] += box.rows * use.row_step;
    if (below.tag != use.tag || below.index != expected || below.place.block != use.place.block ||
        (box.count > 1 && below.step != use.step))
      return false;
  }
  ++box.rows;
  return true;
}

void PiecePlanner::end_row() {
  if (row_.empty()) return;
  const detail::Stretch& iterations = piece_.iterations;
  if (iterations.at(row_.front().position)[kDown] == iterations.lattice.first[kDown])
    above_.clear();
  const std::size_t known = above_.size();
  above_.resize(row_.size());
  for (std::size_t k = 0; k < row_.size(); ++k) {
    OpenBox* const box = k < known ? &boxes_[above_[k]] : nullptr;
    if (box != nullptr &&
        box->position + box->rows * iterations.lattice.count[kAlong] == row_[k].position &&
        deepen(*box, row_[k]))
      continue;
    above_[k] = boxes_.size();
    boxes_.push_back(std::move(row_[k]));
  }
  row_.clear();
}

void PiecePlanner::add_box(PiecePlan& plan, const OpenBox& box) const {
  const Point4 first = piece_.iterations.at(box.position);
  PiecePlan::Box& added =
      plan.boxes.emplace_back(PiecePlan::Box{.position = static_cast<std::uint32_t>(box.position),
                                             .offset = loop_.place_of(first).offset,
                                             .rows = static_cast<std::uint32_t>(box.rows),
                                             .count = static_cast<std::uint32_t>(box.count),
                                             .first = first});
  for (const Use& use : box.uses) {
    const Slot slot = slot_of(use.tag);
    if (kind_of(use.tag) == AccessKind::kRead) {
      const bool advances = use.step != 0 || box.count == 1, descends = use.row_step != 0;
      const PiecePlan::Source part{{slot, use.place.block},
                                   within_block(*use.array, use.index),
                                   {1, 1, descends ? box.rows : 1, advances ? box.count : 1}};
      plan.reads.push_back(
          {add_source(plan.sources, part), 0, use.place.offset, advances, descends});
      ++added.reads;
      continue;
    }
    const bool adds = kind_of(use.tag) != AccessKind::kAssign;
    auto target = std::ranges::find_if(
        plan.targets, [&](const auto& known) { return known.slot == slot && known.adds == adds; });
    if (target == plan.targets.end()) target = plan.targets.insert(target, {slot, adds});
    for (Index row = 0; row < box.rows; ++row)
      target->runs.emplace_back(added.offset + row * loop_.spec().block[kAlong], box.count);
    plan.writes.push_back(target - plan.targets.begin());
    ++added.writes;
  }
}

std::shared_ptr<const PiecePlan> PiecePlanner::finish() {
  end_row();
  PiecePlan plan;
  Index iterations = 0;
  for (const OpenBox& box : boxes_) {
    add_box(plan, box);
    iterations += box.rows * box.count;
  }
  TARN_CHECK(iterations == piece_.iterations.count);
  for (PiecePlan::Target& target : plan.targets) join_runs(target, loop_.block_elements());
  for (PiecePlan::Read& read : plan.reads) {
    const PiecePlan::Source& part = plan.sources[read.source];
    const Point4 at =
        detail::Lattice{.count = find_array_(part.key.first)->spec.layout.block}.at(read.in_block);
    for (int a = 0; a < kMaxRank; ++a)
      read.in_part = read.in_part * part.count[a] + at[a] - part.first[a];
  }
  return std::make_shared<PiecePlan>(plan);  // A copy has no spare capacity.
}

}  // namespace tarn::worker
