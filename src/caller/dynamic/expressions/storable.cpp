#include "caller/dynamic/expressions/storable.hpp"

namespace tarn::dynamic {
namespace {

// Neighbouring axes of an expression, which are one axis of its array.
struct Merged {
  std::vector<int> axes;
  Index extent = 1;
};

// An axis of extent 1 may be in none.
std::vector<Merged> merged_axes(const Shape& extents) {
  std::vector<Merged> all;
  for (int a = 0; a < std::ssize(extents); ++a)
    if (extents.size() <= kMaxRank || extents[a] != 1) all.push_back({{a}, extents[a]});
  while (all.size() > kMaxRank) {
    // The shortest are merged, which leaves a large map as it is.
    auto first = all.begin();
    for (auto one = first; one + 1 != all.end(); ++one)
      if (one[0].extent * one[1].extent < first[0].extent * first[1].extent) first = one;
    first->axes.insert(first->axes.end(), first[1].axes.begin(), first[1].axes.end());
    first->extent *= first[1].extent;
    all.erase(first + 1);
  }
  if (all.empty()) all.emplace_back();
  return all;
}

}  // namespace

Expression storable(const Expression& expression) {
  const std::vector<Merged> merged = merged_axes(expression->extents);
  Shape extents;
  std::vector<AxisMap> maps(expression->rank(), {.strides = Shape(merged.size())});
  for (const auto& [axes, extent] : merged) {
    Index stride = 1;
    for (auto a = axes.rbegin(); a != axes.rend(); stride *= expression->extents[*a++]) {
      maps[*a].strides[extents.size()] = 1;
      maps[*a].divisor = stride;
      if (axes.size() > 1) maps[*a].modulus = expression->extents[*a];
    }
    extents.push_back(extent);
  }
  return view(expression, extents, std::move(maps));
}

Expression restored(const Array& array, const Shape& extents) {
  std::vector<AxisMap> maps;
  for (const Merged& merged : merged_axes(extents)) {
    AxisMap& map = maps.emplace_back(AxisMap{.strides = Shape(extents.size())});
    Index stride = 1;
    for (auto a = merged.axes.rbegin(); a != merged.axes.rend(); stride *= extents[*a++])
      map.strides[*a] = stride;
  }
  return view(expression_of(array), extents, std::move(maps));
}

}  // namespace tarn::dynamic
