#include "files/labels/stacking.hpp"

namespace tarn::labels {

Variable stacked(Variable variable) {
  for (std::size_t left = extra_axes(variable.extents); left > 0; --left) {
    variable.extents[1] = dynamic::count_of({variable.extents[0], variable.extents[1]});
    variable.dimensions[1].insert(0, variable.dimensions[0] + "*");
    variable.extents.erase(variable.extents.begin());
    variable.dimensions.erase(variable.dimensions.begin());
  }
  return variable;
}

Variable unstacked(Variable variable, const Variable& original) {
  const auto count = static_cast<std::ptrdiff_t>(extra_axes(original.extents)) + 1;
  const Variable model = stacked(original);
  if (count == 1 || model.dimensions.front() != variable.dimensions.front() ||
      model.extents.front() != variable.extents.front())
    return variable;
  const auto split = [count](auto& axes, const auto& originals) {
    axes.insert(axes.erase(axes.begin()), originals.begin(), originals.begin() + count);
  };
  split(variable.dimensions, original.dimensions);
  split(variable.extents, original.extents);
  return variable;
}

}  // namespace tarn::labels
