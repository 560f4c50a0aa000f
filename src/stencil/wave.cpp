#include "stencil/wave.hpp"

#include <algorithm>
#include <cstring>

namespace tarn::stencil_form {
namespace {

constexpr Index kAlignment = 64;  // In bytes, and so in elements of every type.

// A body that reaches beyond its radius reads nonsense, and is told so, rather than crash.
constexpr Index kSlack = kLargestRadius;

Index round_up(Index count, Index grain) { return layout::divide_up(count, grain) * grain; }
Index end_of(const Region& region, int axis) { return region.first[axis] + region.extents[axis]; }

// The index that stands in for one beyond an edge. An axis that wraps is loaded with its overhang
// instead.
Index stand_in(Index index, Index extent, Edge edge) {
  if (edge == Edge::wrap) return index;
  if (edge != Edge::reflect || extent == 1) return std::clamp<Index>(index, 0, extent - 1);
  const Index folded = wrapped(index, 2 * extent - 2);
  return folded < extent ? folded : 2 * extent - 2 - folded;
}

// The latest few planes of one array after one sweep. All rings of a tile lay a plane out alike.
struct Ring {
  std::byte* values = nullptr;
  std::size_t element_size = 0;
  std::vector<Index> planes;  // The place of each plane, by index along the wave's axis.
};

class Wave {
 public:
  Wave(const Tile& tile, const Pass& pass, std::span<const Blocks> inputs, const Blocks& output)
      : pass_(pass),
        inputs_(inputs),
        output_(output),
        extents_(output.layout->spec().extents),
        axis_(tile.wave_axis) {
    for (Index sweep = 0; sweep <= pass.depth; ++sweep)
      regions_.push_back(grown(tile.region, extents_, pass, pass.depth - sweep));
    lay_out_plane(tile.region);
    make_rings();
  }

  bool run(const detail::Kernel& kernel, const void* state) {
    sweep_row_ = kernel.sweep[detail::vector_level()];
    row_ = {.state = state, .inputs = row_inputs_.data()};
    const Index lag = pass_.radius[axis_];
    const auto has = [&](Index sweep, Index plane) {
      return plane >= regions_[sweep].first[axis_] && plane < end_of(regions_[sweep], axis_);
    };
    for (Index front = regions_.front().first[axis_];
         front - pass_.depth * lag < end_of(regions_.back(), axis_); ++front) {
      for (std::size_t k = 0; has(0, front) && k < inputs_.size(); ++k)
        load(inputs_[k], k == 0 ? sweeps_.front() : others_[k - 1], front);
      for (Index sweep = 1; sweep <= pass_.depth; ++sweep)
        if (has(sweep, front - sweep * lag) && !compute(sweep, front - sweep * lag)) return false;
      if (has(pass_.depth, front - pass_.depth * lag)) store(front - pass_.depth * lag);
    }
    return true;
  }

 private:
  // Tables and rows reach one radius beyond the loaded region, for what stands in at the edges.
  Index origin(int axis) const {
    return regions_.front().first[axis] - pass_.radius[axis] - (axis == kLastAxis ? 0 : kSlack);
  }

  template <class PlaceOf>
  std::vector<Index> table_for(int axis, PlaceOf place_of) const {
    const Region& loaded = regions_.front();
    std::vector<Index> table;
    for (Index index = origin(axis); index < end_of(loaded, axis) + pass_.radius[axis] + kSlack;
         ++index)
      table.push_back(place_of(
          std::clamp<Index>(stand_in(index, extents_[axis], pass_.edges[axis]) - loaded.first[axis],
                            0, loaded.extents[axis] - 1)));
    return table;
  }

  void lay_out_plane(const Region& tile) {
    const Index grain = kAlignment / static_cast<Index>(output_.element_size);
    row_origin_ =
        tile.first[kLastAxis] - round_up(tile.first[kLastAxis] - origin(kLastAxis), grain);
    plane_size_ = round_up(
        end_of(regions_.front(), kLastAxis) + pass_.radius[kLastAxis] - row_origin_, grain);
    for (int a = kLastAxis - 1; a >= 0; --a) {
      if (a == axis_) continue;
      rows_[a] = table_for(a, [&](Index row) { return row * plane_size_; });
      plane_size_ *= regions_.front().extents[a];
    }
    plane_size_ =
        round_up(plane_size_, kAlignment) + grain;  // Keeps planes out of each other's cache sets.
    outer_ = axis_ == 0 ? 1 : 0;
    inner_ = axis_ == 2 ? 1 : 2;
  }

  void make_rings() {
    const Index reach = pass_.radius[axis_];
    std::vector<std::size_t> starts;
    std::size_t size = kSlack * sizeof(double);
    const auto ring_of = [&](Index planes, std::size_t element_size) {
      starts.push_back(size);
      size += round_up(planes * plane_size_ * static_cast<Index>(element_size), kAlignment);
      return Ring{nullptr, element_size,
                  table_for(axis_, [&](Index plane) { return plane % planes * plane_size_; })};
    };
    for (Index sweep = 0; sweep <= pass_.depth; ++sweep)
      sweeps_.push_back(ring_of(sweep < pass_.depth ? 2 * reach + 1 : 1, output_.element_size));
    for (const Blocks& input : inputs_.subspan(1))
      others_.push_back(ring_of((pass_.depth + 1) * reach + 1, input.element_size));

    thread_local MutableBuffer scratch(0);
    size += kSlack * sizeof(double);
    if (scratch.size() < size) scratch = MutableBuffer(size, kAlignment);
    auto start = starts.begin();
    for (std::vector<Ring>* rings : {&sweeps_, &others_})
      for (Ring& ring : *rings) ring.values = scratch.data() + *start++;
    row_inputs_.resize(inputs_.size());
  }

  const Index* places(const Ring& ring, int axis, Index index) const {
    return &(axis == axis_ ? ring.planes : rows_[axis])[index - origin(axis)];
  }

  std::byte* row_of(const Ring& ring, const Point4& index) const {
    return ring.values +
           (*places(ring, 0, index[0]) + *places(ring, 1, index[1]) + *places(ring, 2, index[2])) *
               ring.element_size;
  }

  // Calls `visit(index)` for each row of a plane.
  template <class Visit>
  void for_each_row(const Region& region, Index plane, Visit visit) const {
    Point4 index = region.first;
    index[axis_] = plane;
    for (index[outer_] = region.first[outer_]; index[outer_] < end_of(region, outer_);
         ++index[outer_])
      for (index[inner_] = region.first[inner_]; index[inner_] < end_of(region, inner_);
           ++index[inner_])
        visit(index);
  }

  // Calls `visit(in_block, in_ring, bytes, to_next_plane)` for each run of a plane that lies in one
  // block.
  template <class Visit>
  void for_each_run(const Blocks& blocks, const Ring& ring, const Region& region, Index plane,
                    Visit visit) const {
    const Point4& block = blocks.layout->spec().block;
    const auto size = static_cast<Index>(blocks.element_size);
    const auto run_from = [&](int axis, Index index, Index inside) {
      return std::min({end_of(region, axis) - index, extents_[axis] - inside,
                       block[axis] - inside % block[axis]});
    };
    Point4 index{};
    index[axis_] = plane;
    Point4 inside{};
    inside[axis_] = wrapped(plane, extents_[axis_]);
    for (index[outer_] = region.first[outer_]; index[outer_] < end_of(region, outer_);
         ++index[outer_]) {
      inside[outer_] = wrapped(index[outer_], extents_[outer_]);
      for (Index row = region.first[inner_], rows = 0; row < end_of(region, inner_); row += rows) {
        inside[inner_] = wrapped(row, extents_[inner_]);
        rows = run_from(inner_, row, inside[inner_]);
        for (Index x = region.first[kLastAxis], count = 0; x < end_of(region, kLastAxis);
             x += count) {
          inside[kLastAxis] = wrapped(x, extents_[kLastAxis]);
          count = run_from(kLastAxis, x, inside[kLastAxis]);
          const Held& held = blocks.find(blocks.layout->place_of(inside).block);
          const Point4 strides{held.extents[1] * held.extents[2] * held.extents[3] * size,
                               held.extents[2] * held.extents[3] * size, held.extents[3] * size,
                               size};
          std::byte* start = held.values;
          for (int a = 0; a < kMaxRank; ++a) start += (inside[a] - held.first[a]) * strides[a];
          for (index[inner_] = row; index[inner_] < row + rows;
               ++index[inner_], start += strides[inner_])
            visit(start, row_of(ring, index) + (x - row_origin_) * size, count * size,
                  strides[axis_]);
        }
      }
    }
  }

  // A plane's runs are short and far apart, which the processor can't foresee, so the next plane is
  // asked for.
  void load(const Blocks& blocks, const Ring& ring, Index plane) const {
    for_each_run(blocks, ring, regions_.front(), plane,
                 [](const std::byte* from, std::byte* to, Index bytes, Index ahead) {
                   std::memcpy(to, from, bytes);
                   for (Index line = 0; line < bytes; line += kAlignment)
                     __builtin_prefetch(from + ahead + line, 0, 2);
                 });
    if (touches_row_ends(regions_.front()))
      for_each_row(regions_.front(), plane,
                   [&](const Point4& index) { fill_row_ends(ring, regions_.front(), index); });
  }

  void store(Index plane) const {
    for_each_run(output_, sweeps_.back(), regions_.back(), plane,
                 [](std::byte* to, const std::byte* from, Index bytes, Index ahead) {
                   std::memcpy(to, from, bytes);
                   for (Index line = 0; line < bytes; line += kAlignment)
                     __builtin_prefetch(to + ahead + line, 1, 2);
                 });
  }

  bool touches_row_ends(const Region& region) const {
    const Edge edge = pass_.edges[kLastAxis];
    return (edge == Edge::clamp || edge == Edge::reflect) &&
           (region.first[kLastAxis] == 0 || end_of(region, kLastAxis) == extents_[kLastAxis]);
  }

  void fill_row_ends(const Ring& ring, const Region& region, const Point4& index) const {
    std::byte* row = row_of(ring, index);
    const Index extent = extents_[kLastAxis];
    const auto fill = [&](Index x) {
      const Index from = stand_in(x, extent, pass_.edges[kLastAxis]);
      if (from < region.first[kLastAxis] || from >= end_of(region, kLastAxis))
        return;  // Then nothing reads it.
      std::memcpy(row + (x - row_origin_) * ring.element_size,
                  row + (from - row_origin_) * ring.element_size, ring.element_size);
    };
    for (Index distance = 1; distance <= pass_.radius[kLastAxis]; ++distance) {
      if (region.first[kLastAxis] == 0) fill(-distance);
      if (end_of(region, kLastAxis) == extent) fill(extent - 1 + distance);
    }
  }

  bool compute(Index sweep, Index plane) {
    const Region& region = regions_[sweep];
    const Ring& before = sweeps_[sweep - 1];
    const Ring& after = sweeps_[sweep];
    // The part of the region that no fixed edge holds still.
    Point4 begin = region.first;
    Point4 end{};
    bool all_moves = true;
    for (int a = 0; a < kMaxRank; ++a) {
      end[a] = end_of(region, a);
      if (pass_.edges[a] != Edge::fixed) continue;
      begin[a] = std::max(begin[a], pass_.radius[a]);
      end[a] = std::min(end[a], extents_[a] - pass_.radius[a]);
      all_moves = all_moves && end[a] - begin[a] == region.extents[a];
    }
    row_.first = begin[kLastAxis] - row_origin_;
    row_.count = end[kLastAxis] - begin[kLastAxis];
    const bool has_ends = sweep < pass_.depth && touches_row_ends(region);
    for (int a = 0; a < kMaxRank; ++a)
      detail::context.index[a] = wrapped(a == axis_ ? plane : region.first[a], extents_[a]);

    for_each_row(region, plane, [&](const Point4& index) {
      row_.out = row_of(after, index);
      bool moves = true;
      if (!all_moves) [[unlikely]] {
        for (int a = 0; a < kLastAxis; ++a)
          moves = moves && index[a] >= begin[a] && index[a] < end[a];
        keep_still(row_of(before, index), region, moves && row_.count > 0);
      }
      if (moves && row_.count > 0) {
        for (std::size_t k = 0; k < row_inputs_.size(); ++k) {
          const Ring& ring = k == 0 ? before : others_[k - 1];
          row_inputs_[k] = {
              ring.values,
              {places(ring, 0, index[0]), places(ring, 1, index[1]), places(ring, 2, index[2])}};
        }
        sweep_row_(row_);
      }
      if (has_ends) fill_row_ends(after, region, index);
    });
    return std::ranges::equal(row_.reach, pass_.radius, std::less_equal{});
  }

  // Copies the row, or just the parts that the kernel won't write.
  void keep_still(const std::byte* before, const Region& region, bool is_swept) const {
    const auto copy = [&](Index first, Index end) {
      std::memcpy(row_.out + first * output_.element_size, before + first * output_.element_size,
                  (end - first) * output_.element_size);
    };
    const Index first = region.first[kLastAxis] - row_origin_;
    const Index end = first + region.extents[kLastAxis];
    copy(first, is_swept ? row_.first : end);
    if (is_swept) copy(row_.first + row_.count, end);
  }

  const Pass& pass_;
  const std::span<const Blocks> inputs_;
  const Blocks& output_;
  const Point4 extents_;
  const int axis_;  // The wave's. A plane's rows lie along the other two.
  int outer_ = 0;
  int inner_ = 0;
  std::vector<Region>
      regions_;           // What each sweep must give, from the loaded values to the tile itself.
  Index row_origin_ = 0;  // The index, along the last axis, of a row's first place.
  Index plane_size_ = 0;
  std::array<std::vector<Index>, kLastAxis>
      rows_;  // The place of each row, by its index along each axis.
  std::vector<Ring> sweeps_;
  std::vector<Ring> others_;
  std::vector<detail::SweepInput> row_inputs_;
  detail::SweepRow row_;
  void (*sweep_row_)(detail::SweepRow&) = nullptr;
};

}  // namespace

bool sweep_tile(const Tile& tile, const Pass& pass, const detail::Kernel& kernel, const void* state,
                std::span<const Blocks> inputs, const Blocks& output) {
  return Wave(tile, pass, inputs, output).run(kernel, state);
}

}  // namespace tarn::stencil_form
