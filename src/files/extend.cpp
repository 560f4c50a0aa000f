#include "files/labels/growing.hpp"
#include "tarn/files.hpp"

namespace tarn::detail {

AnyArray extend_with(const std::string& name, ElementType type, int rank, Index count,
                     const NewCoordinates& coordinates, const Fill& fill) {
  const labels::Labelled array = labels::look_up(name);
  library::check_kind(fmt::format("extending \"{}\"", name), array.record, type, rank);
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
  return labels::extend(array, count, more, erased).array.erased();
}

}  // namespace tarn::detail
