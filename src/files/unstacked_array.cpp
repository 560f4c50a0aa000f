#include "files/unstacked_array.hpp"

namespace tarn::files {

Shape UnstackedArray::block() const {
  Shape block = array_.block();
  block.insert(block.begin(), extents_.size() - block.size(), 1);
  return block;
}

Values UnstackedArray::get(library::Instant& instant, const Region& region) const {
  Values values = Values::zeros(array_.type(), dynamic::count_of(region.extents));
  for_each_box(region, [&](const Region& box, std::size_t offset, std::size_t size) {
    instant.get(array_.slot(), {dynamic::widened(box.first, 0), dynamic::widened(box.extents, 1)},
                std::span(values.bytes).subspan(offset, size));
  });
  return values;
}

void UnstackedArray::put(const Region& region, const Values& values) const {
  for_each_box(region, [&](const Region& box, std::size_t offset, std::size_t size) {
    array_.put(box, std::span(values.bytes).subspan(offset, size));
  });
}

void UnstackedArray::for_each_box(const Region& region, const Visit& visit) const {
  const auto extra = std::ssize(extents_) - array_.rank();
  const auto split = [extra](const Shape& shape) {
    return std::pair(Shape(shape.begin(), shape.begin() + extra),
                     Shape(shape.begin() + extra, shape.end()));
  };
  const auto first = split(region.first);
  const auto extents = split(region.extents);
  const std::size_t row_size =
      dynamic::count_of({extents.second.begin() + 1, extents.second.end()}) *
      size_of(array_.type());
  // Runs of rows that follow each other in the array are taken together.
  Region box{first.second, extents.second};
  box.extents[0] = 0;
  std::size_t offset = 0;
  const auto flush = [&] {
    const std::size_t size = box.extents[0] * row_size;
    if (size > 0) visit(box, std::exchange(offset, offset + size), size);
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
}

}  // namespace tarn::files
