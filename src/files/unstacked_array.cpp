#include "files/unstacked_array.hpp"

namespace tarn::files {

Shape UnstackedArray::block() const {
  Shape block = array_.block();
  block.insert(block.begin(), extents_.size() - block.size(), 1);
  return block;
}

Values UnstackedArray::get(library::Instant& instant, const Region& region) const {
  Values values = Values::zeros(array_.type(), dynamic::count_of(region.extents));
  std::span rest(values.bytes);
  for (const Region& box : boxes_of(region)) {
    const std::size_t size = dynamic::count_of(box.extents) * size_of(array_.type());
    instant.get(array_.slot(), dynamic::box_of(box), rest.first(size));
    rest = rest.subspan(size);
  }
  return values;
}

void UnstackedArray::put(const Region& region, const Values& values) const {
  std::span rest(values.bytes);
  for (const Region& box : boxes_of(region)) {
    const std::size_t size = dynamic::count_of(box.extents) * size_of(array_.type());
    array_.put(box, rest.first(size));
    rest = rest.subspan(size);
  }
}

std::vector<Region> UnstackedArray::boxes_of(const Region& region) const {
  const auto extra = std::ssize(extents_) - array_.rank();
  const auto split = [extra](const Shape& shape) {
    return std::pair(Shape(shape.begin(), shape.begin() + extra),
                     Shape(shape.begin() + extra, shape.end()));
  };
  const auto first = split(region.first);
  const auto extents = split(region.extents);
  // Runs of rows that follow each other in the array are taken together.
  Region box{first.second, extents.second};
  box.extents[0] = 0;
  std::vector<Region> boxes;
  const auto flush = [&] {
    if (dynamic::count_of(box.extents) > 0) boxes.push_back(box);
    box.extents[0] = 0;
  };
  const auto add_run = [&](const Shape& index, const Region& /*cell*/) {
    Index row = 0;
    for (std::size_t axis = 0; axis < index.size(); ++axis)
      row = (row + index[axis]) * extents_[axis + 1];
    row += first.second[0];
    if (row != box.first[0] + box.extents[0]) {
      flush();
      box.first[0] = row;
    }
    box.extents[0] += extents.second[0];
  };
  dynamic::for_each_cell({first.first, extents.first}, Shape(extra, 1), add_run);
  flush();
  return boxes;
}

}  // namespace tarn::files
