#include "files/additions.hpp"
#include "tarn/files.hpp"

namespace tarn::detail {
namespace {

void check(const labels::Field& array, const NewCoordinates& coordinates,
           const labels::NewElements& more) {
  for (const auto& [name, given] : coordinates) {
    files::check_meaning(array, name, {given.attributes.begin(), given.attributes.end()});
    if (!array.labels.contains(name)) continue;
    const std::vector<std::string>& own = array.labels.at(name).variable.dimensions;
    const auto place = std::ranges::find(given.dimensions, own.empty() ? "" : own.front());
    const bool is_moved = place != given.dimensions.end() && place != given.dimensions.begin();
    if (is_moved || (own != given.dimensions && std::ranges::is_permutation(own, given.dimensions)))
      labels::fail("the new values of \"{}\" must have their axes in the order ({})", name,
                   fmt::join(own, ", "));
  }
  files::check_times(array, more);
}

}  // namespace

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
  files::in_context(fmt::format("cannot extend \"{}\"", name),
                    [&] { check(labels::load(array), coordinates, more); });
  const auto erased = [&](const dynamic::Array& longer, Index first) {
    fill(longer.erased(), first);
  };
  return labels::extend(array, count, more, erased).array.erased();
}

}  // namespace tarn::detail
