#include "files/time_axis.hpp"

#include <absl/strings/match.h>

#include <cmath>

#include "files/calendar.hpp"
#include "files/encoding.hpp"
#include "files/labels/references.hpp"
#include "files/time_scales.hpp"

namespace tarn::files {
namespace {

// How surely a label along one dimension holds that dimension's times. 0 if it does not.
int merit_as_time(const Label& label) {
  const Variable& variable = label.variable;
  const auto says = [&](const char* key) { return labels::text_of(variable.attributes, key); };
  const bool is_own = variable.name == variable.dimensions.front();
  const bool is_called_time = says("axis") == "T" || says("standard_name") == "time" ||
                              absl::EqualsIgnoreCase(variable.name, "time");
  if (label.text) return 0;
  if (!has_origin(says("units"))) return is_own && is_called_time ? 1 : 0;
  return 2 + (is_own ? 2 : 0) + (is_called_time ? 1 : 0);
}

}  // namespace

std::optional<TimeAxis> time_axis_of(const Field& field) {
  std::optional<TimeAxis> best;
  int best_merit = 0;
  for (std::size_t axis = 0; axis < field.variable.dimensions.size(); ++axis) {
    const std::string& dimension = field.variable.dimensions[axis];
    for (const auto& [name, label] : field.labels) {
      if (label.variable.dimensions != std::vector{dimension} || merit_as_time(label) <= best_merit)
        continue;
      best_merit = merit_as_time(label);
      best = TimeAxis{axis, dimension, name};
    }
  }
  return best;
}

Values in_units_of(const Field& model, const Field& field, const std::string& name) {
  const Label& label = field.labels.at(name);
  const TimeScale own = TimeScale::of(field, label.variable);
  const TimeScale wanted = TimeScale::of(model, model.labels.at(name).variable);
  if (own == wanted || !own.is_like(wanted)) return label.values;
  const std::vector<Number> times = own.convert(label.values.numbers(), wanted);
  const bool are_integers = !is_float(model.labels.at(name).values.type) &&
                            std::ranges::all_of(times, can_hold<std::int64_t>);
  return Values::of(are_integers ? ElementType::int64 : ElementType::float64, times);
}

void require_increasing(const std::vector<Number>& times, const Variable& coordinate) {
  if (std::ranges::any_of(times, [](Number time) { return std::isnan(time); }))
    fail("the times do not increase: one is missing");
  const auto clash = std::ranges::adjacent_find(times, std::greater_equal());
  if (clash != times.end()) {
    fail("the times do not increase: {} would follow {} ({}). An array's times must increase",
         clash[1], clash[0], labels::text_of(coordinate.attributes, "units"));
  }
}

void rename_dimension(Field& field, const std::string& from, const std::string& to) {
  if (field.labels.contains(to) || std::ranges::count(field.variable.dimensions, to) > 0) return;
  const auto rename_in = [&](Variable& variable) {
    std::ranges::replace(variable.dimensions, from, to);
    labels::rename_references(variable.attributes,
                              [&](const std::string& /*key*/, const std::string& name) {
                                return name == from ? to : name;
                              });
  };
  rename_in(field.variable);
  for (auto& [name, label] : field.labels) rename_in(label.variable);
  if (auto own = field.labels.extract(from)) {
    own.key() = own.mapped().variable.name = to;
    field.labels.insert(std::move(own));
  }
}

}  // namespace tarn::files
