#include "files/rounding.hpp"

#include <algorithm>
#include <cmath>

namespace tarn::files {
namespace {

// In order, each once.
std::vector<Number> finite_values(std::vector<Number> numbers) {
  std::erase_if(numbers, [](Number one) { return !std::isfinite(one); });
  std::ranges::sort(numbers);
  numbers.erase(std::unique(numbers.begin(), numbers.end()), numbers.end());
  return numbers;
}

// Of those above 0. It is 0 if there are none.
Number lower_median(std::vector<Number> numbers) {
  std::erase_if(numbers, [](Number one) { return !(one > 0); });
  if (numbers.empty()) return 0;
  const auto middle = numbers.begin() + (std::ssize(numbers) - 1) / 2;
  std::nth_element(numbers.begin(), middle, numbers.end());
  return *middle;
}

// The size of the numbers from which a value near 0 may have been worked out. Not the largest
// alone, as that may be a mark, such as 1e20, for the cells that a model leaves out.
Number usual_size(std::vector<Number> sizes, const std::vector<Number>& more) {
  sizes.insert(sizes.end(), more.begin(), more.end());
  for (Number& size : sizes) size = std::abs(size);
  sizes = finite_values(std::move(sizes));
  return sizes.empty() ? 0 : std::min(sizes.back(), 4 * lower_median(sizes));
}

Number finest_step(const std::vector<Number>& numbers) {
  const std::vector<Number> values = finite_values(numbers);
  Number least = INFINITY;
  for (std::size_t k = 1; k < values.size(); ++k)
    least = std::min(least, values[k] - values[k - 1]);
  return least;
}

// Between neighbours, along the axis in which they differ most. In a curved grid, any two cells may
// happen to be close in one coordinate.
Number usual_step(const std::vector<Number>& numbers, const Shape& extents) {
  const Shape strides = dynamic::strides_of(extents);
  Number most = 0;
  for (std::size_t axis = 0; axis < extents.size(); ++axis) {
    std::vector<Number> steps;
    for (Index k = 0; k < std::ssize(numbers); ++k)
      if (k / strides[axis] % extents[axis] > 0)
        steps.push_back(std::abs(numbers[k] - numbers[k - strides[axis]]));
    most = std::max(most, lower_median(std::move(steps)));
  }
  return most > 0 ? most : INFINITY;
}

}  // namespace

bool differ_only_by_rounding(const Label& a, const Label& b) {
  if (a.text || b.text || !is_float(a.values.type) || !is_float(b.values.type)) return false;
  const std::vector<Number> ours = a.values.numbers();
  const std::vector<Number> theirs = b.values.numbers();
  const bool has_singles =
      a.values.type == ElementType::float32 || b.values.type == ElementType::float32;
  const Number last_bits = has_singles ? 0x1p-22 : 0x1p-40;
  const Number size = usual_size(ours, theirs);
  const Shape& extents = a.variable.extents;
  const Number most =
      extents.size() == 1 ? finest_step(ours) / 1000 : usual_step(ours, extents) / 100;
  return std::ranges::equal(ours, theirs, [&](Number x, Number y) {
    const bool are_whole = x == std::trunc(x) && y == std::trunc(y);
    const Number allowed = std::min(most, last_bits * std::max(size, std::abs(x)));
    return x == y || (std::isnan(x) && std::isnan(y)) ||
           (!are_whole && std::isfinite(x) && std::abs(x - y) <= allowed);
  });
}

}  // namespace tarn::files
