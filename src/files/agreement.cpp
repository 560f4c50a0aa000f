#include "files/agreement.hpp"

#include <cmath>

#include "files/calendar.hpp"
#include "files/labels/references.hpp"
#include "files/meaning.hpp"
#include "files/units.hpp"

namespace tarn::files {
namespace {

// As in "time, lat=90, lon=180".
std::string shape_text(const Variable& variable, const std::string& time) {
  std::vector<std::string> axes = variable.dimensions;
  for (std::size_t axis = 0; axis < axes.size(); ++axis)
    if (axes[axis] != time) axes[axis] += fmt::format("={}", variable.extents[axis]);
  return fmt::format("{}", fmt::join(axes, ", "));
}

bool have_same_elements(const Label& a, const Label& b) {
  return a.text == b.text && have_same_values(a.values, b.values);
}

void require_same_units(const std::string& what, const std::string& a, const std::string& b) {
  if (has_origin(a) || !are_same_units(a, b)) require_same(what, a, b);
}

std::vector<const Variable*> mappings_of(const Field& field) {
  std::vector<const Variable*> mappings;
  for (const std::string& name : labels::references_in(field.variable.attributes, "grid_mapping")) {
    const auto found = field.labels.find(name);
    if (found != field.labels.end() && found->second.variable.extents.empty())
      mappings.push_back(&found->second.variable);
  }
  return mappings;
}

// Such as the time at which each file's forecast began, or ERA5's edition of each month.
bool describes_one_file(const std::string& name) {
  return name.starts_with("forecast_") || name == "expver";
}

// Whether a label only goes with the values, and does not say where they are.
bool is_ancillary(const Field& field, const std::string& name) {
  const auto is_in = [&](const char* key) {
    return std::ranges::count(labels::references_in(field.variable.attributes, key), name) > 0;
  };
  return (is_in("ancillary_variables") || is_in("cell_measures")) && !is_in("coordinates");
}

}  // namespace

void Agreement::check(const Described& other) {
  Field& model = model_.field;
  const Field& field = other.field;
  require_same("dimensions", shape_text(model.variable, time_), shape_text(field.variable, time_));
  const auto [units, calendar] = units_and_calendar(model, model.variable);
  const auto [other_units, other_calendar] = units_and_calendar(field, field.variable);
  require_same_units("units", units, other_units);
  if (has_origin(units)) require_same("calendars", calendar, other_calendar);
  require_same_meaning(model.variable, field.variable);
  for (const std::string& name : model.variable.dimensions) {
    if (model.labels.contains(name) != field.labels.contains(name) ||
        model_.unread.contains(name) != other.unread.contains(name))
      fail("only one has the coordinate \"{}\"", name);
  }
  const std::vector<const Variable*> mappings = mappings_of(model);
  const std::vector<const Variable*> other_mappings = mappings_of(field);
  for (std::size_t k = 0; k < std::min(mappings.size(), other_mappings.size()); ++k)
    require_same_projection(*mappings[k], *other_mappings[k]);

  for (const auto& [name, label] : model.labels)
    if (!field.labels.contains(name)) unshared_.insert(name);
  for (const auto& [name, label] : field.labels) {
    const auto [known, is_new] = model.labels.try_emplace(name, label);
    if (is_new) unshared_.insert(name);
    if (is_new || std::ranges::count(other_mappings, &label.variable) > 0) continue;
    try {
      check_label(known->second, field, label);
    } catch (const Error&) {
      if (!is_ancillary(field, name)) throw;
      unshared_.insert(name);
    }
  }
  if (mappings.empty() && !other_mappings.empty())
    model.variable.attributes["grid_mapping"] = field.variable.attributes.at("grid_mapping");
  check_unread(other);
}

void Agreement::check_label(const Label& label, const Field& field, const Label& other) {
  const std::string& name = label.variable.name;
  const auto [units, calendar] = units_and_calendar(model_.field, label.variable);
  const auto [other_units, other_calendar] = units_and_calendar(field, other.variable);
  const bool is_time = has_origin(units) && has_origin(other_units);
  if (label.variable.extents.empty() && (is_time || describes_one_file(name))) {
    if (units != other_units || calendar != other_calendar || !have_same_elements(label, other))
      unshared_.insert(name);
    return;
  }
  require_same(name + " dimensions", shape_text(label.variable, time_),
               shape_text(other.variable, time_));
  require_same_meaning(label.variable, other.variable);
  const bool changes = std::ranges::count(label.variable.dimensions, time_) > 0;
  if (label.text.has_value() != other.text.has_value())
    fail("the coordinate \"{}\" is text in one, and numbers in the other", name);
  const bool is_converted = changes && is_time;
  if (!is_converted || !calendars_agree(calendar, other_calendar))
    require_same("calendars", calendar, other_calendar);
  if (!is_converted) require_same_units(name + " units", units, other_units);
  const bool is_mapping = label.variable.attributes.contains("grid_mapping_name");
  if (is_mapping) require_same_projection(label.variable, other.variable);
  if (!changes && !is_mapping && !have_same_elements(label, other))
    fail("they have different values of the coordinate \"{}\"", name);
}

void Agreement::check_unread(const Described& other) {
  const auto has = [](const Described& file, const std::string& name) {
    return file.unread.contains(name) || file.field.labels.contains(name);
  };
  const auto check = [&](const Described& one, const Described& another) {
    for (const auto& [name, dimensions] : one.unread) {
      if (has(another, name) && std::ranges::count(dimensions, time_) == 0 &&
          !describes_one_file(name))
        fail("their coordinate \"{}\" can't be read, so they may be of different places", name);
    }
  };
  check(model_, other);
  check(other, model_);
  model_.unread.insert(other.unread.begin(), other.unread.end());
}

}  // namespace tarn::files
