#include "files/joining.hpp"

#include <cmath>
#include <regex>

#include "files/calendar.hpp"
#include "files/decoder.hpp"
#include "files/meaning.hpp"
#include "files/time_axis.hpp"
#include "files/time_scales.hpp"
#include "files/units.hpp"

namespace tarn::files {
namespace {

using labels::text_of;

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

// An image may give a time for each of its lines. Another image of the same lines doesn't go below
// it.
void require_other_places(const Label& axis) {
  static const std::regex kPlace(
      "degrees?_?(north|east|N|E)|(grid_)?(lat|long)itude|projection_.*");
  const auto says_place = [&](const char* key) {
    return std::regex_match(text_of(axis.variable.attributes, key).substr(0, 40), kPlace);
  };
  const std::string direction = text_of(axis.variable.attributes, "axis");
  // A swath's lines have an axis too, but are only counted.
  const bool is_measured = (direction == "X" || direction == "Y") && is_float(axis.values.type);
  if (!is_measured && !says_place("units") && !says_place("standard_name")) return;
  std::vector<Number> places = axis.values.numbers();
  std::erase_if(places, [](Number place) { return std::isnan(place); });
  std::ranges::sort(places);
  const auto are_one = [](Number a, Number b) {
    return a == b || static_cast<float>(a) == b || static_cast<float>(b) == a;
  };
  if (const auto twice = std::ranges::adjacent_find(places, are_one); twice != places.end()) {
    fail(
        "the times lie along {}, which holds places, and its {} would come twice. Give each image "
        "a time dimension of its own",
        axis.variable.name, *twice);
  }
}

}  // namespace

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
  if (name == time) require_other_places(joined);
  if (is_float(variable.type) && are_time_units(TimeScale::of(model, variable).units))
    blank_missing_times(joined);
  return joined;
}

}  // namespace tarn::files
