// Some neighbouring lines of an array, copied out of their blocks together. If those blocks don't
// stay in memory, they are then read once for each strip, and not once for each line.
#pragma once

#include <vector>

#include "worker/workspace/line.hpp"

namespace tarn::worker {

class Strip {
 public:
  // Makes it as much of the box's blocks as `bytes` allow, and gives the space for that.
  std::byte* surround(const workspace::OpenArray& array, const layout::Region& box,
                      std::size_t bytes) {
    box_ = box;
    for (int a = kMaxRank - 1; a >= 0; --a) {
      const Index side = array.spec.layout.block[a];
      const Index begin = box.first[a] / side * side;
      const Index end = std::min(begin + side, array.spec.layout.extents[a]);
      if (box.first[a] + box.extents[a] > end) continue;
      const auto times = static_cast<Index>(bytes / (size() * array.element_size));
      const Index most = std::max<Index>(times, 1) * box.extents[a];
      box_.first[a] = most >= end - begin ? begin : box.first[a];
      box_.extents[a] = std::min(most, end - box_.first[a]);
    }
    values_.resize(size() * array.element_size);
    return values_.data();
  }
  const layout::Region& box() const { return box_; }

  // False unless it has all of the box.
  bool get(const workspace::OpenArray& array, const layout::Region& box, std::byte* values) const {
    Point4 strides{};
    for (Index a = kMaxRank - 1, stride = 1; a >= 0; stride *= box_.extents[a--]) {
      if (box.first[a] < box_.first[a] ||
          box.first[a] + box.extents[a] > box_.first[a] + box_.extents[a])
        return false;
      strides[a] = stride;
    }
    workspace::for_each_line(box, [&](const workspace::Line& line) {
      std::size_t place = 0;
      for (int a = 0; a < kMaxRank; ++a) place += (line.first[a] - box_.first[a]) * strides[a];
      workspace::copy_elements(array, &values_[place * array.element_size], strides[line.axis],
                               values, 1, line.count);
      values += line.count * array.element_size;
    });
    return true;
  }

 private:
  std::size_t size() const { return detail::Lattice{.count = box_.extents}.size(); }

  layout::Region box_;
  std::vector<std::byte> values_;
};

}  // namespace tarn::worker
