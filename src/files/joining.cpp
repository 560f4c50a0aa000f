#include "files/joining.hpp"

#include <cmath>

#include "files/calendar.hpp"
#include "files/decoder.hpp"
#include "files/digest.hpp"
#include "files/labels/references.hpp"
#include "files/meaning.hpp"
#include "files/time_axis.hpp"
#include "files/time_scales.hpp"
#include "files/units.hpp"

namespace tarn::files {
namespace {

using labels::text_of;

// Whether files that agree must agree in this attribute, though they may spell it differently.
bool is_agreed(const Variable& variable, const std::string& key) {
  const bool is_calendar = key == "calendar" || key == "month_lengths" || key.starts_with("leap_");
  return labels::is_reference(key) || key == "units" || meaning_of(variable).contains(key) ||
         (is_calendar && has_origin(text_of(variable.attributes, "units")));
}

void adopt_meaning(Variable& whole, const Variable& next) {
  if ((is_duration(whole) || is_duration(next)) &&
      text_of(whole.attributes, "dtype") != text_of(next.attributes, "dtype"))
    whole.attributes["dtype"] = "timedelta64[ns]";
  const TypedAttributes known = meaning_of(whole);
  for (const auto& [key, value] : meaning_of(next))
    if (!known.contains(key)) whole.attributes[key] = value;
  const std::string units = text_of(whole.attributes, "units");
  const std::string other = text_of(next.attributes, "units");
  if (units != other && are_same_units(units, other) && !has_origin(units) &&
      !names_its_fraction(units) && names_its_fraction(other))
    whole.attributes["units"] = other;
}

labels::Strings joined_text(const std::vector<const Field*>& parts, const Variable& variable,
                            std::size_t axis) {
  const Shape& extents = variable.extents;
  const Index runs = dynamic::count_of({extents.begin(), extents.begin() + std::ptrdiff_t(axis)});
  labels::Strings lines;
  for (Index run = 0; run < runs; ++run) {
    for (const Field* part : parts) {
      const Label& label = part->labels.at(variable.name);
      if (!label.text) continue;
      const Index length = std::ssize(*label.text) / runs;
      std::copy_n(label.text->begin() + run * length, length, std::back_inserter(lines));
    }
  }
  return lines;
}

// Whether a time would become a fraction among the model's integers, or one that floats round.
bool would_make_fractions(const Field& model, const Field& part, const std::string& name) {
  const TimeScale own = TimeScale::of(part, part.labels.at(name).variable);
  const TimeScale wanted = TimeScale::of(model, model.labels.at(name).variable);
  const bool has_floats = is_float(model.labels.at(name).values.type);
  const auto is_held = [&](Number time) {
    return has_floats || std::isnan(time) ? can_hold<double>(time) : time == std::trunc(time);
  };
  return own != wanted &&
         !std::ranges::all_of(own.convert(part.labels.at(name).values.numbers(), wanted), is_held);
}

// `names` are those of a coordinate and its bounds, which must keep one scale.
void refine_together(Field& model, const std::vector<const Field*>& parts,
                     const std::vector<std::string>& names) {
  const TimeScale scale = TimeScale::of(model, model.labels.at(names.front()).variable);
  std::vector<Times> all;
  bool is_needed = false;
  for (const Field* part : parts) {
    for (const std::string& name : names) {
      const Label& label = part->labels.at(name);
      const TimeScale own = TimeScale::of(*part, label.variable);
      if (label.text || !own.is_like(scale)) return;
      all.push_back({own, label.values.numbers()});
      is_needed = is_needed || would_make_fractions(model, *part, name);
    }
  }
  const std::optional<TimeScale> finer = is_needed ? whole_scale(scale, all) : std::nullopt;
  if (!finer) return;
  for (std::size_t k = 0; k < names.size(); ++k) {
    Label& label = model.labels.at(names[k]);
    std::vector<Number> times = all[k].scale.convert(all[k].numbers, *finer);
    std::ranges::replace_if(
        times, [](Number time) { return std::isnan(time); }, kNotATime);
    label.values = Values::of(ElementType::int64, times);
    label.variable.type = ElementType::int64;
    blank_missing_times(label);
    if (label.variable.attributes.contains("units"))
      label.variable.attributes["units"] = finer->units;
  }
}

}  // namespace

bool is_mask(const Variable& variable) { return text_of(variable.attributes, "dtype") == "bool"; }

bool is_duration(const Variable& variable) {
  return text_of(variable.attributes, "dtype").starts_with("timedelta64");
}

void refine_times(Field& first, const std::vector<const Field*>& later, const std::string& time) {
  std::vector<const Field*> parts = {&first};
  parts.insert(parts.end(), later.begin(), later.end());
  std::map<std::string, std::vector<std::string>> groups;
  for (const auto& [name, label] : first.labels)
    if (axis_of(label.variable, time)) groups[name] = {name};
  for (const auto& [name, label] : first.labels) {
    for (const char* key : {"bounds", "climatology"}) {
      const std::string bounds = text_of(label.variable.attributes, key);
      if (bounds != name && groups.contains(name) && groups.erase(bounds) > 0)
        groups[name].push_back(bounds);
    }
  }
  for (const auto& [name, names] : groups) refine_together(first, parts, names);
}

Values converted(Values values, const TimeScale& from, const TimeScale& to, ElementType type) {
  if (from == to || !from.is_like(to)) return converted(std::move(values), type);
  const std::vector<Number> given = values.numbers();
  const std::vector<Number> times = from.convert(given, to);
  for (std::size_t k = 0; k < times.size(); ++k) {
    const bool was_rounded = type == ElementType::float64 && given[k] != std::trunc(given[k]);
    if (was_rounded || holds_exactly(type, times[k])) continue;
    fail(
        "it holds {} {}, which is {} {}, and {} would round that. Import all the files at once, or "
        "write them all in one type and the finest units that any needs",
        given[k], from.units, times[k], to.units, name_of(type));
  }
  return Values::of(type, times);
}

std::optional<std::size_t> axis_of(const Variable& variable, const std::string& dimension) {
  const auto found = std::ranges::find(variable.dimensions, dimension);
  if (found == variable.dimensions.end()) return std::nullopt;
  return found - variable.dimensions.begin();
}

ElementType common_type(ElementType a, ElementType b) {
  if (a == b) return a;
  const auto fits_float = [](ElementType type) {
    return type == ElementType::float32 || size_of(type) <= 2;
  };
  return fits_float(a) && fits_float(b) ? ElementType::float32 : ElementType::float64;
}

void make_mappings_single(Field& field, const std::string& time) {
  for (auto& [name, label] : field.labels) {
    if (!is_mapping(field, name) || label.variable.dimensions != std::vector{time}) continue;
    label.variable.dimensions.clear();
    label.variable.extents.clear();
    if (label.text) {
      label.text->resize(1);
    } else {
      label.values.bytes.resize(size_of(label.values.type));
    }
  }
}

void merge_attributes(Field& whole, const Field& next, bool is_array, Warnings& warnings) {
  adopt_meaning(whole.variable, next.variable);
  for (auto& [name, label] : whole.labels) {
    if (!next.labels.contains(name)) continue;
    const Variable& other = next.labels.at(name).variable;
    adopt_meaning(label.variable, other);
    if (is_mapping(next, name))
      label.variable.attributes.insert(other.attributes.begin(), other.attributes.end());
  }

  // What is true of one file only, such as its range of values, is not true of the whole.
  const Variable before = whole.variable;
  const TypedAttributes& others = next.variable.attributes;
  for (const auto& [key, value] : before.attributes) {
    if (key == "dtype" && is_duration(before)) continue;
    if (is_agreed(before, key) || text_of(value) == text_of(others, key)) continue;
    const bool is_about_values = key == "actual_range" || key == "cell_methods";
    if (is_array && !is_about_values && !others.contains(key)) continue;
    whole.variable.attributes.erase(key);
    if (is_array && !is_about_values) {
      warnings.add(R"(the array's attribute {}, "{}", was dropped, as the files have "{}")", key,
                   text_of(value), text_of(others, key));
    }
  }
  const std::string methods = text_of(before.attributes, "cell_methods");
  if (methods != text_of(others, "cell_methods")) {
    warnings.add(R"(the files differ in cell_methods, such as "{}" and "{}")", methods,
                 text_of(others, "cell_methods"));
  }
  if (is_array) return;
  const auto is_digest = [](const auto& entry) { return entry.first.starts_with(kDigestPrefix); };
  std::erase_if(whole.file_attributes, [&](const auto& entry) {
    return !is_digest(entry) && text_of(entry.second) != text_of(next.file_attributes, entry.first);
  });
  for (const auto& entry : next.file_attributes)
    if (is_digest(entry)) whole.file_attributes.insert(entry);
}

Label joined_label(const std::vector<const Field*>& parts, const std::string& name,
                   const std::string& time) {
  const Field& model = *parts.front();
  Variable variable = model.labels.at(name).variable;
  const std::size_t axis = axis_of(variable, time).value_or(0);
  const bool is_text = model.labels.at(name).text.has_value();
  variable.attributes.erase("actual_range");
  variable.extents[axis] = 0;
  std::vector<std::pair<Region, Values>> pieces;
  for (const Field* part : parts) {
    Region region = dynamic::whole(part->labels.at(name).variable.extents);
    region.first[axis] = variable.extents[axis];
    variable.extents[axis] += region.extents[axis];
    if (is_text) continue;
    pieces.emplace_back(region, in_units_of(model, *part, name));
    const ElementType type = pieces.back().second.type;
    const bool are_integers = !is_float(type) && !is_float(variable.type);
    variable.type = are_integers && type != variable.type ? ElementType::int64
                                                          : common_type(variable.type, type);
  }
  if (is_text) return {variable, {variable.type}, joined_text(parts, variable, axis)};
  Values values = Values::zeros(variable.type, dynamic::count_of(variable.extents));
  for (const auto& [region, piece] : pieces) {
    dynamic::copy_shared(converted(piece, values.type).bytes.data(), region,
                         dynamic::strides_of(region.extents), values.bytes.data(),
                         dynamic::whole(variable.extents), size_of(values.type));
  }
  if (variable.type != ElementType::int8 && is_mask(variable)) variable.attributes.erase("dtype");
  Label joined{variable, std::move(values)};
  if (is_float(variable.type) && are_time_units(TimeScale::of(model, variable).units))
    blank_missing_times(joined);
  return joined;
}

}  // namespace tarn::files
