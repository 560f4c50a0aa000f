#include "native/bulk.hpp"

#include <cstring>
#include <map>

#include "caller/dynamic/loops.hpp"
#include "native/calls.hpp"
#include "tarn/detail/kernel.hpp"
#include "tarn/step.hpp"

namespace tarn::python {
namespace {

using dynamic::Region;
using dynamic::Shape;

constexpr Index kSlabBytes = Index{256} << 20;
constexpr Index kSparseBoxElements = Index{4} << 20;
constexpr std::size_t kCopiedBytes = std::size_t{1} << 20;

// Cuts the box along its first axis, between blocks.
void put_in_slabs(const dynamic::Array& array, const Region& box,
                  std::span<const std::byte> values) {
  if (values.size() != dynamic::count_of(box.extents) * size_of(array.type()))
    throw Error("a box was given the wrong number of values");
  const Index row_bytes = std::ssize(values) / box.extents[0];
  Shape slab = array.extents();
  slab[0] = array.block()[0] * std::max<Index>(kSlabBytes / row_bytes / array.block()[0], 1);
  dynamic::for_each_cell(box, slab, [&](const Shape& /*position*/, const Region& cell) {
    const Region part = dynamic::intersection(cell, box);
    const Index rows_before = part.first[0] - box.first[0];
    array.put(part, values.subspan(rows_before * row_bytes, part.extents[0] * row_bytes));
    stop_if_abandoned();
  });
}

// Some neighbours among one axis's indices, which are read together.
struct Run {
  Index position = 0;  // Of the first, among them all.
  std::span<const Index> indices;

  Index extent() const { return indices.back() - indices.front() + 1; }
};

// A run skips no whole block, and covers at most `most_blocks`.
std::vector<Run> runs_of(const Shape& indices, Index block, Index most_blocks) {
  std::vector<Run> runs;
  Index begin = 0;
  for (Index end = 1; end <= std::ssize(indices); ++end) {
    if (end < std::ssize(indices)) {
      if (indices[end] <= indices[end - 1]) throw Error("an axis's indices must ascend");
      const Index next = indices[end] / block;
      if (next <= indices[end - 1] / block + 1 && next < indices[begin] / block + most_blocks)
        continue;
    }
    runs.push_back({begin, std::span(indices).subspan(begin, end - begin)});
    begin = end;
  }
  return runs;
}

// Reads the box around one run of each axis, and picks out the wanted elements.
void read_runs(const dynamic::Array& array, const Get& get, const std::vector<Run>& runs,
               const Shape& strides, std::byte* values) {
  const std::size_t size = size_of(array.type());
  Region box;
  for (const Run& run : runs) {
    box.first.push_back(run.indices.front());
    box.extents.push_back(run.extent());
  }
  std::vector<std::byte> all(dynamic::count_of(box.extents) * size);
  read_box(array, get, box, all);
  const auto pick = [&](const auto& again, std::size_t axis, Index from, Index to) -> void {
    Index position = runs[axis].position;
    for (const Index index : runs[axis].indices) {
      const Index source = from * box.extents[axis] + index - box.first[axis];
      const Index target = to + position++ * strides[axis];
      if (axis + 1 < runs.size()) {
        again(again, axis + 1, source, target);
      } else {
        std::memcpy(values + target * size, &all[source * size], size);
      }
    }
  };
  pick(pick, 0, 0, 0);
}

}  // namespace

void read_box(const dynamic::Array& array, const Get& get, const Region& box,
              std::span<std::byte> values) {
  get ? get(dynamic::box_of(box), values) : array.get(box, values);
}

void read_places(const dynamic::Array& array, const Get& get, const std::vector<Index>& places,
                 std::span<std::byte> values) {
  if (!get) return dynamic::gather(array, places, values);
  const std::size_t size = size_of(array.type());
  if (values.size() != places.size() * size) throw Error("each place must have one value");
  const detail::AnyDomain& domain = array.erased().domain;
  const detail::Lattice all{.count = domain.extents};
  std::map<Point<kMaxRank>, std::vector<std::size_t>> by_block;
  for (std::size_t k = 0; k < places.size(); ++k) {
    Point<kMaxRank> first = all.at(places[k]);
    for (int a = 0; a < kMaxRank; ++a) first[a] -= first[a] % domain.block[a];
    by_block[first].push_back(k);
  }
  for (const auto& [first, wanted] : by_block) {
    Box<kMaxRank> box{first, domain.block};
    for (int a = 0; a < kMaxRank; ++a)
      box.extents[a] = std::min(box.extents[a], domain.extents[a] - first[a]);
    std::vector<std::byte> block(detail::Lattice{.count = box.extents}.size() * size);
    get(box, block);
    for (const std::size_t k : wanted) {
      const Point<kMaxRank> at = all.at(places[k]);
      Index offset = 0;
      for (int a = 0; a < kMaxRank; ++a) offset = offset * box.extents[a] + at[a] - first[a];
      std::memcpy(&values[k * size], &block[offset * size], size);
    }
    stop_if_abandoned();
  }
}

void read_outer(const dynamic::Array& array, const Get& get, const std::vector<Shape>& indices,
                std::span<std::byte> values) {
  Shape counts;
  for (const Shape& axis : indices) counts.push_back(std::ssize(axis));
  if (std::ssize(indices) != array.rank() ||
      values.size() != dynamic::count_of(counts) * size_of(array.type()))
    throw Error("a selection was given the wrong number of axes or values");
  if (values.empty()) return;

  const Shape block = array.block();
  Index most_blocks = std::max<Index>(kSparseBoxElements / dynamic::count_of(block), 1);
  std::vector<std::vector<Run>> runs(indices.size());
  Shape run_counts(indices.size());
  for (int axis = array.rank() - 1; axis >= 0; --axis) {
    runs[axis] = runs_of(indices[axis], block[axis], most_blocks);
    run_counts[axis] = std::ssize(runs[axis]);
    const Index longest = std::ranges::max(runs[axis], {}, &Run::extent).extent();
    most_blocks = std::max<Index>(most_blocks / ((longest + block[axis] - 1) / block[axis]), 1);
  }
  const auto read_chosen = [&](const Shape& position, const Region& /*cell*/) {
    std::vector<Run> chosen;
    for (std::size_t axis = 0; axis < runs.size(); ++axis)
      chosen.push_back(runs[axis][position[axis]]);
    read_runs(array, get, chosen, dynamic::strides_of(counts), values.data());
    stop_if_abandoned();
  };
  const auto read_all = [&] {
    dynamic::for_each_cell(dynamic::whole(run_counts), Shape(runs.size(), 1), read_chosen);
  };
  get || dynamic::count_of(run_counts) == 1 ? read_all() : dynamic::in_one_snapshot(read_all);
}

void write_box(const dynamic::Array& array, const Region& box, std::span<const std::byte> values) {
  // After an interrupt the caller may change its values. So they are copied, or else not saved.
  if (values.size() <= kCopiedBytes) {
    const std::vector copy(values.begin(), values.end());
    stop_if_abandoned();
    return array.put(box, copy);
  }
  step([&] { put_in_slabs(array, box, values); });
}

}  // namespace tarn::python
