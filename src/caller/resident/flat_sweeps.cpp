#include "caller/resident/flat_sweeps.hpp"

#include <absl/container/inlined_vector.h>

#include <numeric>

#include "base/layout/overlap.hpp"
#include "worker/stencil/plan.hpp"

namespace tarn::resident {
namespace {

using detail::Lattice;
using detail::SweptRows;

constexpr int kLast = kMaxRank - 1;
constexpr Index kMostRows = 32, kMostColumns = 4096;  // Of a box.

// Cuts the box in three along an axis: before `first`, up to `end`, and the rest.
std::array<Lattice, 3> cut_at(const Lattice& box, int axis, Index first, Index end) {
  const Index low = box.first[axis], high = low + box.count[axis];
  first = std::clamp(first, low, high);
  end = std::clamp(end, first, high);
  std::array parts{box, box, box};
  parts[0].count[axis] = first - low;
  parts[1].first[axis] = first, parts[1].count[axis] = end - first;
  parts[2].first[axis] = end, parts[2].count[axis] = high - end;
  return parts;
}

}  // namespace

FlatSweeps::FlatSweeps(const detail::Kernel& kernel, const void* state,
                       const detail::AnyStencil& stencil, const Point4& extents)
    : kernel_(kernel), state_(state), stencil_(stencil), extents_(extents) {}

Index FlatSweeps::source_of(int axis, Index index) const {
  return stencil_form::wrapped(stencil_form::stand_in(index, extents_[axis], stencil_.edges[axis]),
                               extents_[axis]);
}

void FlatSweeps::run(const Copies& copies, Hands& hands, bool in_parallel) {
  fields_.clear();
  for (const Slot slot : stencil_.arrays) {
    Copy* const copy = copies[slot % flat::kWindows].get();
    if (copy == nullptr || copy->array->spec.slot != slot) return hands.stop({Need::kArray, slot});
    fields_.push_back({copy->array->element_size, copy->values.data()});
    std::ranges::replace(copy->states, BlockState::kUnknown, BlockState::kJustRead);
    if (stencil_.sweeps > 1 && fields_.size() <= stencil_.swept && fields_.size() > spares_.size())
      spares_.emplace_back(copy->bytes());
  }
  Index stride = extents_[kLast];
  for (int a = kLast - 1; a >= 0; stride *= extents_[a--]) {
    places_[a].resize(extents_[a] + 2 * kLargestRadius);
    for (Index k = 0; k < std::ssize(places_[a]); ++k)
      places_[a][k] = source_of(a, k - kLargestRadius) * stride;
  }
  const Index threads = in_parallel ? hands.size() : 1;
  const Index rows =
      std::clamp<Index>(extents_[0] * extents_[1] * extents_[2] / (2 * threads), 1, kMostRows);
  const Lattice boxes{.count = {extents_[0], extents_[1], (extents_[2] + rows - 1) / rows,
                                (extents_[3] + kMostColumns - 1) / kMostColumns},
                      .step = {1, 1, rows, kMostColumns}};
  for (Index left = stencil_.sweeps; left > 0 && !hands.is_stopped(); --left) {
    for (std::size_t k = 0; k < stencil_.swept; ++k) {
      if (fields_[k].to != nullptr) fields_[k].from = fields_[k].to;
      fields_[k].to =
          (left % 2 == 1 ? copies[stencil_.arrays[k] % flat::kWindows]->draft : spares_[k]).data();
    }
    hands.run(boxes.size(), in_parallel, [&](int /*hand*/, Index k) {
      Lattice box{.first = boxes.at(k)};
      for (int a = 2; a < kMaxRank; ++a)
        box.count[a] = std::min(boxes.step[a], extents_[a] - box.first[a]);
      if (!hands.is_stopped()) hands.stop(sweep(box));
    });
  }
}

Exit FlatSweeps::sweep(const Lattice& box) const {
  const auto cut = [this](const Lattice& whole, int a) {
    return cut_at(whole, a, stencil_.radius[a], extents_[a] - stencil_.radius[a]);
  };
  Lattice swept = box;
  for (int a = 0; a < kMaxRank; ++a) {
    if (stencil_.edges[a] != Edge::fixed) continue;
    const auto [before, inner, after] = cut(swept, a);
    keep(before), keep(after), swept = inner;
  }
  const auto [before, inner, after] = cut(swept, kLast);
  absl::InlinedVector<SweptRows, 8> inputs;
  for (const Field& field : fields_) inputs.push_back(rows_at(field.from, inner.first));
  Exit exit = call(inner, inputs);
  if (exit.need == Need::kNothing) exit = sweep_end(before);
  return exit.need == Need::kNothing ? sweep_end(after) : exit;
}

// The ends of rows are swept from a copy, in which they have their neighbours beside them.
Exit FlatSweeps::sweep_end(const Lattice& box) const {
  if (box.size() == 0) return {};
  Lattice around;
  for (int a = 0; a < kMaxRank; ++a) {
    around.first[a] = box.first[a] - stencil_.radius[a];
    around.count[a] = box.count[a] + 2 * stencil_.radius[a];
  }
  // The margins are for a body that reaches beyond its radius.
  std::array<std::array<Index, kMostRows + 2 * kLargestRadius>, kLast>
      places;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  Index stride = around.count[kLast];
  for (int a = kLast - 1; a >= 0; stride *= around.count[a--])
    for (Index k = 0; k < box.count[a] + 2 * kLargestRadius; ++k)
      places[a][k] =
          std::clamp<Index>(k - kLargestRadius + stencil_.radius[a], 0, around.count[a] - 1) *
          stride;
  absl::InlinedVector<Index, 8> columns;
  for (Index x = 0; x < around.count[kLast]; ++x)
    columns.push_back(source_of(kLast, around.first[kLast] + x));
  const Index words = around.size() + 2 * kLargestRadius;
  std::vector<Bits> space(fields_.size() * words);
  absl::InlinedVector<SweptRows, 8> inputs;
  for (const Field& field : fields_) {
    auto* out = reinterpret_cast<std::byte*>(&space[inputs.size() * words + kLargestRadius]);
    const auto size = static_cast<Index>(field.element_size);
    // NOLINTNEXTLINE(performance-no-int-to-ptr): it is shifted, so that the array's indices apply.
    inputs.push_back(
        {reinterpret_cast<std::byte*>(reinterpret_cast<Index>(out) - around.first[kLast] * size),
         {&places[0][kLargestRadius], &places[1][kLargestRadius], &places[2][kLargestRadius]}});
    const SweptRows rows = rows_at(field.from, around.first);
    for (Index i = 0; i < around.count[0]; ++i)
      for (Index j = 0; j < around.count[1]; ++j)
        for (Index k = 0; k < around.count[2]; ++k)
          for (const Index x : columns) {
            std::memcpy(out,
                        rows.values +
                            (rows.places[0][i] + rows.places[1][j] + rows.places[2][k] + x) * size,
                        field.element_size);
            out += size;
          }
  }
  return call(box, inputs);
}

Exit FlatSweeps::call(const Lattice& box, std::span<const SweptRows> inputs) const {
  if (box.size() == 0) return {};
  absl::InlinedVector<SweptRows, 8> outputs;
  for (const Field& field : std::span(fields_).first(stencil_.swept))
    outputs.push_back(rows_at(field.to, box.first));
  std::array<Index, kMostRows> rows;        // NOLINT(cppcoreguidelines-pro-type-member-init)
  std::array<Index, kMostColumns> columns;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  std::iota(rows.begin(), rows.begin() + box.count[2], box.first[2]);
  std::iota(columns.begin(), columns.begin() + box.count[kLast], box.first[kLast]);
  detail::SweepBox swept{
      state_,           inputs.data(), outputs.data(),
      box.first[kLast], box.count,     {&box.first[0], &box.first[1], rows.data(), columns.data()}};
  const Exit exit = Hands::guard([&] { kernel_.sweep[detail::vector_level()](swept); });
  return std::ranges::equal(swept.reach, stencil_.radius, std::less_equal{}) ? exit
                                                                             : Exit{Need::kWorkers};
}

void FlatSweeps::keep(const Lattice& box) const {
  if (box.size() == 0) return;
  for (const Field& field : std::span(fields_).first(stencil_.swept))
    layout::copy(field.from, {extents_, box}, field.to, {extents_, box}, field.element_size);
}

SweptRows FlatSweeps::rows_at(std::byte* values, const Point4& corner) const {
  SweptRows rows{values};
  for (int a = 0; a < kLast; ++a) rows.places[a] = &places_[a][kLargestRadius + corner[a]];
  return rows;
}

void FlatSweeps::apply(const Copies& copies, Hands& /*hands*/) {
  for (const Slot slot : std::span(stencil_.arrays).first(stencil_.swept)) {
    Copy& copy = *copies[slot % flat::kWindows];
    copy.note_all_assigned();
    std::swap(copy.values, copy.draft);
  }
}

}  // namespace tarn::resident
