#include "worker/stencil/wave.hpp"

#include <algorithm>
#include <cerrno>
#include <cstring>

#include "worker/stencil/copy_out.hpp"

namespace tarn::stencil_form {
namespace {

constexpr Index kAlignment = 64;  // In bytes, and so in elements of every type.

// A body that reaches beyond its radius reads nonsense, and is told so, rather than crash.
constexpr Index kSlack = kLargestRadius;

Index round_up(Index count, Index grain) { return layout::divide_up(count, grain) * grain; }
Index end_of(const Region& region, int axis) { return region.first[axis] + region.extents[axis]; }

// A constant size turns a copy into one instruction.
template <class Function>
void with_size(Index size, Function function) {
  if (size == 8) return function(std::integral_constant<Index, 8>{});
  if (size == 4) return function(std::integral_constant<Index, 4>{});
  function(size);
}

enum class Method : std::uint8_t {
  kByRows,
  kInRegisters,
  kInPlace,  // In registers, and in one ring.
};

bool is_empty(const Region& region) { return std::ranges::min(region.extents) <= 0; }

// The part of a region from `begin` up to `end` along an axis.
Region slice(Region region, int axis, Index begin, Index end) {
  end = std::min(end, end_of(region, axis));
  region.first[axis] = std::max(begin, region.first[axis]);
  region.extents[axis] = end - region.first[axis];
  return region;
}

bool fills_register(const Region& box, const Blocks& array) {
  return box.extents[kLastAxis] * static_cast<Index>(array.element_size) >=
         detail::kWidestRegisterBytes;
}

// Each step of the wave loads a few planes, and then moves every sweep on by as many, each one
// radius behind the sweep before. Planes are kept in rings that are all laid out alike: one for
// each input, and a second for each swept array. Sweeps go back and forth between those two, so a
// sweep finds nearly all that it reads and overwrites in the cache, where the one before left it.
// In place there is no second ring, and each sweep moves the values back by one on every axis but
// the last. It then overwrites what it has only just read.
class Wave {
 public:
  Wave(const Tile& tile, const Pass& pass, std::span<const Blocks> inputs,
       std::span<const Blocks> outputs, const Allocate& allocate, Method method)
      : tile_(tile),
        method_(method),
        pass_(pass),
        inputs_(inputs),
        outputs_(outputs),
        extents_(outputs.front().layout->spec().extents),
        axis_(tile.wave_axis),
        planes_(method == Method::kByRows ? tile.planes
                                          : round_up(tile.planes, detail::kRowsInRegisters)),
        loaded_(grown(tile.region, extents_, pass, pass.depth)) {
    make_rings(lay_out_rings(), allocate);
    for (int a = 0; a < kMaxRank; ++a)
      for (Index index = loaded_.first[a]; index < end_of(loaded_, a); ++index)
        indices_[a].push_back(wrapped(index, extents_[a]));
  }

  std::optional<worker::MathError> run(const detail::Kernel& kernel, const void* state) {
    sweep_box_ = kernel.sweep[detail::vector_level()];
    state_ = state;
    const Index lag = pass_.radius[axis_];
    const auto planes_from = [&](const Region& region, Index first) {
      return slice(region, axis_, first, first + planes_);
    };
    for (Index front = loaded_.first[axis_];
         front - pass_.depth * lag < end_of(tile_.region, axis_); front += planes_) {
      load(planes_from(loaded_, front));
      look_ahead(planes_from(loaded_, front + planes_));
      for (Index sweep = 1; sweep <= pass_.depth; ++sweep) {
        const Region needed = grown(tile_.region, extents_, pass_, pass_.depth - sweep);
        if (!compute(sweep, planes_from(needed, front - sweep * lag))) return std::nullopt;
      }
      store(planes_from(tile_.region, front - pass_.depth * lag));
    }
    finish_copies();
    return last_error_;
  }

  // Whether run() gave up because its method doesn't suit the body.
  bool is_unsuited() const { return is_unsuited_; }

 private:
  struct Ring {
    std::byte* values = nullptr;
    Index element_size = 0;
    Index moves = 0;  // In place: how often its values have moved.
  };

  bool is_in_place() const { return method_ == Method::kInPlace; }

  // Tables and rows reach one radius beyond the loaded region, for what stands in at the edges.
  Index origin(int axis) const {
    return loaded_.first[axis] - pass_.radius[axis] - (axis == kLastAxis ? 0 : kSlack);
  }

  // Rows along the axis lie `stride` places apart, and repeat after `period`.
  void make_table(int axis, Index stride, Index period) {
    for (Index index = origin(axis); index < end_of(loaded_, axis) + pass_.radius[axis] + kSlack;
         ++index) {
      const Index row = stand_in(index, extents_[axis], pass_.edges[axis]) - loaded_.first[axis];
      tables_[axis].push_back(std::clamp<Index>(row, 0, loaded_.extents[axis] - 1) % period *
                              stride);
    }
  }

  // Returns the places in a ring.
  Index lay_out_rings() {
    const Index grain = kAlignment / static_cast<Index>(outputs_.front().element_size);
    const Index first = tile_.region.first[kLastAxis];
    row_origin_ = first - round_up(first - origin(kLastAxis), grain);
    Index size =
        round_up(end_of(loaded_, kLastAxis) + pass_.radius[kLastAxis] - row_origin_, grain);
    Index move = 0;  // Across the wave, in places.
    for (int a = kLastAxis - 1; a >= 0; --a) {
      if (a == axis_) continue;
      make_table(a, size, loaded_.extents[a]);
      const bool moves = is_in_place() && pass_.radius[a] > 0;
      move += moves ? size : 0;
      size *= loaded_.extents[a] + (moves ? 1 : 0);
    }
    size = round_up(size, kAlignment) + grain;  // Keeps planes out of each other's cache sets.
    const Index kept = (pass_.depth + 1) * pass_.radius[axis_];
    // The moves across the wave add up, and pass whole planes if those have few rows.
    const Index planes = is_in_place()
                             ? planes_ + 2 * kept + layout::divide_up(pass_.depth * move, size)
                             : std::min(planes_ + kept, loaded_.extents[axis_]);
    make_table(axis_, size, planes);
    for (Index moves = 0; moves <= (is_in_place() ? pass_.depth : 0); ++moves) {
      for (Index& place : moved_tables_.emplace_back(tables_[axis_]))
        place +=
            ((place < moves * size ? planes : 0) - moves) * size + (pass_.depth - moves) * move;
    }
    return round_up(size * planes + pass_.depth * move, kAlignment);
  }

  void make_rings(Index places, const Allocate& allocate) {
    constexpr Index kMargin = kSlack * sizeof(double);
    for (const Blocks& input : inputs_)
      rings_.push_back({nullptr, static_cast<Index>(input.element_size)});
    for (std::size_t k = 0; k < outputs_.size() && !is_in_place(); ++k) rings_.push_back(rings_[k]);
    Index size = 2 * kMargin;
    for (const Ring& ring : rings_) size += places * ring.element_size;
    std::byte* next = allocate(size) + kMargin;
    for (Ring& ring : rings_) ring.values = std::exchange(next, next + places * ring.element_size);
    rows_.resize(inputs_.size() + outputs_.size());
  }

  Ring ring_after(Index sweep, std::size_t array) const {
    if (is_in_place()) return {rings_[array].values, rings_[array].element_size, sweep};
    return rings_[sweep % 2 == 0 || array >= outputs_.size() ? array : inputs_.size() + array];
  }

  detail::SweptRows rows_of(const Ring& ring, const Point4& first) const {
    const auto from = [&](int a) {
      return &(a == axis_ ? moved_tables_[ring.moves] : tables_[a])[first[a] - origin(a)];
    };
    return {ring.values, {from(0), from(1), from(2)}};
  }

  // Calls `visit(place, i, j, k)` for the first element of each of a box's rows, counted from its
  // corner.
  template <class Visit>
  void for_each_row(const Ring& ring, const Region& box, Visit visit) const {
    const auto places = rows_of(ring, box.first).places;
    const Index first = box.first[kLastAxis] - row_origin_;
    const Point4 count = box.extents;
    for (Index i = 0; i < count[0]; ++i)
      for (Index j = 0; j < count[1]; ++j)
        for (Index k = 0; k < count[2]; ++k)
          visit(places[0][i] + places[1][j] + places[2][k] + first, i, j, k);
  }

  // Calls `visit(in_block, in_ring, bytes)` for each run of a box that lies in one
  // block. From `axis` on, the box has still to be cut at the blocks' edges.
  template <class Visit>
  void for_each_run(const Blocks& blocks, const Ring& ring, const Region& box, Visit visit,
                    int axis = 0) const {
    if (axis < kMaxRank) {
      const Index block = blocks.layout->spec().block[axis];
      for (Index first = box.first[axis], end = 0; first < end_of(box, axis); first = end) {
        const Index inside = wrapped(first, extents_[axis]);
        end = first + std::min(extents_[axis] - inside, block - inside % block);
        for_each_run(blocks, ring, slice(box, axis, first, end), visit, axis + 1);
      }
      return;
    }
    Point4 inside{};
    for (int a = 0; a < kMaxRank; ++a) inside[a] = wrapped(box.first[a], extents_[a]);
    const Held& held = blocks.find(blocks.layout->place_of(inside).block);
    Point4 strides{};
    std::byte* corner = held.values;
    for (Index a = kLastAxis, stride = ring.element_size; a >= 0; stride *= held.extents[a--]) {
      strides[a] = stride;
      corner += (inside[a] - held.first[a]) * stride;
    }
    const Index bytes = box.extents[kLastAxis] * ring.element_size;
    for_each_row(ring, box, [=](Index place, Index i, Index j, Index k) {
      visit(corner + i * strides[0] + j * strides[1] + k * strides[2],
            ring.values + place * ring.element_size, bytes);
    });
  }

  void load(const Region& box) const {
    if (is_empty(box)) return;
    for (std::size_t k = 0; k < inputs_.size(); ++k) {
      for_each_run(
          inputs_[k], rings_[k], box,
          [](const std::byte* from, std::byte* to, Index bytes) { std::memcpy(to, from, bytes); });
      fill_row_ends(rings_[k], box);
    }
    // What no sweep will write must be in both rings.
    for_each_fixed_part(box, [&](const Region& part) { copy_to_second_ring(part); });
  }

  // Runs lie too far apart for the processor to foresee, so the sweeps ask for the next step's.
  void look_ahead(const Region& box) {
    pieces_.clear();
    upcoming_ = {};
    if (is_empty(box)) return;
    for (std::size_t k = 0; k < inputs_.size(); ++k) {
      for_each_run(inputs_[k], rings_[k], box, [&](const std::byte* from, std::byte*, Index bytes) {
        for (Index at = 0; at < bytes; at += detail::Upcoming::kPieceBytes)
          pieces_.push_back(from + at);
      });
    }
    const Index rows = pass_.depth * box.extents[0] * box.extents[1] * box.extents[2];
    upcoming_ = {pieces_.data(), pieces_.data() + pieces_.size(),
                 layout::divide_up(std::ssize(pieces_), rows)};
  }

  template <class Visit>
  void for_each_fixed_part(const Region& box, Visit visit) const {
    for (int a = 0; a < kMaxRank; ++a) {
      if (pass_.edges[a] != Edge::fixed) continue;
      for (const Index first : {Index{0}, extents_[a] - pass_.radius[a]}) {
        const Region part = slice(box, a, first, first + pass_.radius[a]);
        if (!is_empty(part)) visit(part);
      }
    }
  }

  void copy_to_second_ring(const Region& box) const {
    for (std::size_t k = 0; k < outputs_.size(); ++k) {
      const Index size = rings_[k].element_size;
      for_each_row(rings_[k], box, [&](Index place, auto...) {
        std::memcpy(ring_after(1, k).values + place * size, rings_[k].values + place * size,
                    box.extents[kLastAxis] * size);
      });
    }
  }

  void store(const Region& box) const {
    if (is_empty(box)) return;
    for (std::size_t k = 0; k < outputs_.size(); ++k) store(k, box);
  }

  void store(std::size_t array, const Region& box) const {
    for_each_run(outputs_[array], ring_after(pass_.depth, array), box,
                 [copy = widest_copy_out(), bypasses = tile_.bypasses_cache](
                     std::byte* to, const std::byte* from, Index bytes) {
                   copy(to, from, bytes, bypasses);
                 });
  }

  // Gives the places beyond a clamped or reflected last axis the values that stand in there.
  void fill_row_ends(const Ring& ring, const Region& box) const {
    const Edge edge = pass_.edges[kLastAxis];
    if (edge != Edge::clamp && edge != Edge::reflect) return;
    const Index extent = extents_[kLastAxis];
    const auto fill = [&](Index x) {
      const Index from = stand_in(x, extent, edge);
      if (from < box.first[kLastAxis] || from >= end_of(box, kLastAxis))
        return;  // Then nothing reads it.
      with_size(ring.element_size, [&](auto size) {
        std::byte* const values = ring.values - box.first[kLastAxis] * size;
        for_each_row(ring, box, [=](Index place, auto...) {
          std::memcpy(values + (place + x) * size, values + (place + from) * size, size);
        });
      });
    };
    for (Index distance = 1; distance <= pass_.radius[kLastAxis]; ++distance) {
      if (box.first[kLastAxis] == 0) fill(-distance);
      if (end_of(box, kLastAxis) == extent) fill(extent - 1 + distance);
    }
  }

  bool compute(Index sweep, const Region& box) {
    if (is_empty(box)) return true;
    Region moving = box;
    for (int a = 0; a < kMaxRank; ++a) {
      detail::context.index[a] = wrapped(box.first[a], extents_[a]);
      if (pass_.edges[a] == Edge::fixed)
        moving = slice(moving, a, pass_.radius[a], extents_[a] - pass_.radius[a]);
    }
    if (!is_empty(moving)) {
      if (!std::ranges::equal(sweep_box(sweep, moving), pass_.radius, std::less_equal{}))
        return false;
      const bool has_error = worker::MathError::is_one(errno);
      // To find where errno was set, it must be possible to sweep a part twice.
      is_unsuited_ |= has_error && is_in_place();
      if (is_unsuited_) return false;
      if (has_error) [[unlikely]]
        find_last_error(sweep, moving);
    }
    for (std::size_t k = 0; sweep < pass_.depth && k < outputs_.size(); ++k)
      fill_row_ends(ring_after(sweep, k), box);
    return true;
  }

  // Returns how far the body reached.
  Point4 sweep_box(Index sweep, const Region& box) {
    const std::size_t inputs = inputs_.size();
    for (std::size_t k = 0; k < rows_.size(); ++k)
      rows_[k] =
          rows_of(k < inputs ? ring_after(sweep - 1, k) : ring_after(sweep, k - inputs), box.first);
    detail::SweepBox job{state_, rows_.data(), &rows_[inputs], box.first[kLastAxis] - row_origin_,
                         box.extents};
    for (int a = 0; a < kMaxRank; ++a)
      job.indices[a] = &indices_[a][box.first[a] - loaded_.first[a]];
    job.upcoming = upcoming_;
    job.in_registers = method_ != Method::kByRows && fills_register(box, outputs_.front());
    const bool asked = job.in_registers;
    sweep_box_(job);
    is_unsuited_ |= asked && !job.in_registers;
    upcoming_ = job.upcoming;
    if (job.has_any_nan && sweep == pass_.depth) mend_nans(ring_after(sweep, 0), box);
    return job.reach;
  }

  void mend_nans(const Ring& ring, const Region& box) const {
    const MendNans mend = widest_mend_nans(ring.element_size);
    for_each_row(ring, box, [&](Index place, auto...) {
      mend(ring.values + place * ring.element_size, box.extents[kLastAxis]);
    });
  }

  // Some element of the box has set errno. To sweep a part of it again changes nothing, so the last
  // is found by halving. Those of the halo are left to the tiles that own them.
  void find_last_error(Index sweep, Region box) {
    errno = 0;
    for (int a = 0; a < kMaxRank; ++a)
      box = slice(box, a, tile_.region.first[a], end_of(tile_.region, a));
    if (is_empty(box)) return;
    const auto last_of = [&](const Region& part) {
      Point4 index{};
      for (int a = 0; a < kMaxRank; ++a) index[a] = end_of(part, a) - 1;
      const layout::Layout& layout = *outputs_.front().layout;
      return (sweep - 1) * layout.size() + layout.position_of(index);
    };
    const auto error_in = [&](const Region& part) {
      sweep_box(sweep, part);
      const int number = std::exchange(errno, 0);
      return worker::MathError::is_one(number) ? number : 0;
    };
    for (int a = 0; a < kMaxRank; ++a) {
      while (box.extents[a] > 1 && last_of(box) >= last_error_.iteration) {
        const Index middle = box.first[a] + box.extents[a] / 2;
        const Region later = slice(box, a, middle, end_of(box, a));
        box = error_in(later) != 0 ? later : slice(box, a, box.first[a], middle);
      }
    }
    if (last_of(box) < last_error_.iteration) return;
    if (const int number = error_in(box); number != 0) last_error_ = {last_of(box), number};
  }

  const Tile& tile_;
  const Method method_;
  const Pass& pass_;
  const std::span<const Blocks> inputs_;
  const std::span<const Blocks> outputs_;
  const Point4 extents_;
  const int axis_;      // The wave's.
  const Index planes_;  // By which it moves at each step.
  const Region loaded_;
  Index row_origin_ = 0;  // The index, along the last axis, of a row's first place.
  std::array<std::vector<Index>, kLastAxis> tables_;  // What each index adds to a row's place.
  std::vector<std::vector<Index>> moved_tables_;      // The wave's axis's, after so many moves.
  std::array<std::vector<Index>, kMaxRank> indices_;  // Of what is loaded, wrapped.
  std::vector<Ring> rings_;                           // The inputs', and then the second ones.
  std::vector<detail::SweptRows> rows_;               // The inputs', and then the outputs'.
  std::vector<const std::byte*> pieces_;              // Of what the next step loads.
  detail::Upcoming upcoming_;                         // Those that have not been asked for.
  const void* state_ = nullptr;
  void (*sweep_box_)(detail::SweepBox&) = nullptr;
  worker::MathError last_error_;
  bool is_unsuited_ = false;
};

Method best_method(const Tile& tile, const Pass& pass, const Blocks& output,
                   const detail::Kernel& kernel, const void* state) {
  const int first_axis = kMaxRank - output.layout->spec().rank;
  bool is_fixed = false;
  for (int a = first_axis; a < kMaxRank; ++a) {
    if (pass.radius[a] != 1) return Method::kByRows;
    is_fixed |= pass.edges[a] == Edge::fixed;
  }
  if (tile.wave_axis < first_axis || !fills_register(tile.region, output)) return Method::kByRows;
  const std::vector<detail::SweptRows> rows(pass.arrays.size());
  detail::SweepBox empty{state, rows.data(), rows.data()};
  empty.in_registers = true;
  kernel.sweep[detail::vector_level()](empty);
  if (!empty.in_registers) return Method::kByRows;
  return is_fixed ? Method::kInRegisters : Method::kInPlace;  // No sweep would move what is fixed.
}

}  // namespace

std::optional<worker::MathError> sweep_tile(const Tile& tile, const Pass& pass,
                                            const detail::Kernel& kernel, const void* state,
                                            std::span<const Blocks> inputs,
                                            std::span<const Blocks> outputs,
                                            const Allocate& allocate) {
  const Method method = best_method(tile, pass, outputs.front(), kernel, state);
  if (method != Method::kByRows) {
    Wave wave(tile, pass, inputs, outputs, allocate, method);
    if (const auto error = wave.run(kernel, state); !wave.is_unsuited()) return error;
    errno = 0;
  }
  return Wave(tile, pass, inputs, outputs, allocate, Method::kByRows).run(kernel, state);
}

}  // namespace tarn::stencil_form
