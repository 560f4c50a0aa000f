#include "files/calendar.hpp"
#include "files/labels/growing.hpp"
#include "files/meaning.hpp"
#include "files/time_axis.hpp"
#include "tarn/files.hpp"

namespace tarn::detail {
namespace {

// New times that name their units or calendar must mean what they would in the array's.
void check_units(const labels::Labelled& array, const std::string& name, const Attributes& given,
                 const std::vector<labels::Number>& numbers) {
  if (!given.contains("units") && !given.contains("calendar")) return;
  const labels::Field own = labels::load(array);
  if (!own.labels.contains(name)) return;
  labels::Field named = own;
  labels::Label& label = named.labels.at(name);
  label.values = labels::Values::of(ElementType::float64, numbers);
  for (const char* key : {"units", "calendar"})
    if (given.contains(key)) label.variable.attributes[key] = given.at(key);
  files::in_context(fmt::format("cannot extend \"{}\"", array.record.name), [&] {
    const auto are_times = [&](const labels::Field& field) {
      return files::has_origin(labels::text_of(field.labels.at(name).variable.attributes, "units"));
    };
    if (are_times(own) == are_times(named) &&
        files::have_same_values(files::in_units_of(own, named, name), label.values))
      return;
    labels::fail(
        R"(the new values of "{}" are in other units or another calendar than its own, "{}". Convert them)",
        name, labels::text_of(own.labels.at(name).variable.attributes, "units"));
  });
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
    if (given.text.empty()) check_units(array, key, given.attributes, std::get<Numbers>(more[key]));
  }
  const auto erased = [&](const dynamic::Array& longer, Index first) {
    fill(longer.erased(), first);
  };
  return labels::extend(array, count, more, erased).array.erased();
}

}  // namespace tarn::detail
