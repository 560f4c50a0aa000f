#include "files/labels/growing.hpp"
#include "tarn/files.hpp"

namespace tarn::detail {

AnyArray extend_with(const std::string& name, ElementType type, int rank, Index count,
                     const NewCoordinates& coordinates, const Fill& fill) {
  open(name, type, rank);  // Checks the type and the rank.
  labels::NewElements more;
  for (const auto& [key, given] : coordinates) {
    using Numbers = std::vector<labels::Number>;
    if (!given.text.empty()) {
      more[key] = given.text;
    } else if (!given.integers.empty()) {
      more[key] = Numbers(given.integers.begin(), given.integers.end());
    } else {
      more[key] = Numbers(given.values.begin(), given.values.end());
    }
  }
  const auto erased = [&](const dynamic::Array& longer, Index first) {
    fill(longer.erased(), first);
  };
  return labels::extend(name, count, more, erased).erased();
}

}  // namespace tarn::detail
