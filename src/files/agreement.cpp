#include "files/agreement.hpp"

#include <absl/strings/str_split.h>

#include <cmath>

#include "files/calendar.hpp"
#include "files/digest.hpp"
#include "files/labels/references.hpp"
#include "files/meaning.hpp"
#include "files/rounding.hpp"
#include "files/time_scales.hpp"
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

// As in ", by up to 0.25".
std::string difference_text(const Label& a, const Label& b) {
  const std::vector<Number> ours = a.values.numbers();
  const std::vector<Number> theirs = b.values.numbers();
  Number most = 0;
  for (std::size_t k = 0; !a.text && k < std::min(ours.size(), theirs.size()); ++k)
    most = std::fmax(most, std::abs(ours[k] - theirs[k]));
  return most > 0 ? fmt::format(", by up to {:.3g}", most) : "";
}

void require_same_units(const std::string& what, const std::string& a, const std::string& b) {
  if (has_origin(a) || !are_same_units(a, b)) require_same(what, a, b);
}

// Those that the variable names, in its order, or else any that it has.
std::vector<const Variable*> mappings_of(const Field& field) {
  std::vector<std::string> names = labels::references_in(field.variable.attributes, "grid_mapping");
  if (names.empty())
    for (const auto& [name, label] : field.labels) names.push_back(name);
  std::vector<const Variable*> mappings;
  for (const std::string& name : names)
    if (field.labels.contains(name) && is_mapping(field, name))
      mappings.push_back(&field.labels.at(name).variable);
  return mappings;
}

// The variable that stands for each term.
std::map<std::string, std::string> formula_of(const Variable& variable) {
  const std::vector<std::string> words =
      absl::StrSplit(labels::text_of(variable.attributes, "formula_terms"), absl::ByAnyChar(": "),
                     absl::SkipEmpty());
  std::map<std::string, std::string> terms;
  for (std::size_t k = 0; k + 1 < words.size(); k += 2) terms[words[k]] = words[k + 1];
  return terms;
}

// Whether a label only goes with the values, and does not say where they are.
bool is_ancillary(const Field& field, const std::string& name) {
  const auto is_in = [&](const char* key) {
    return std::ranges::count(labels::references_in(field.variable.attributes, key), name) > 0;
  };
  return (is_in("ancillary_variables") || is_in("cell_measures")) && !is_in("coordinates");
}

// All that a file says, of what others may leave unsaid or say in another form.
std::set<std::string> topics_of(const Described& file) {
  std::set<std::string> topics;
  const auto add = [&](const std::string& name, const Variable& variable, bool by_all_attributes) {
    const std::string units = labels::text_of(variable.attributes, "units");
    topics.insert(fmt::format("{}/{}/{}/{}/{}", name, variable.extents.size(),
                              is_ancillary(file.field, name),
                              has_origin(units) ? calendar_of(variable.attributes) : units,
                              labels::text_of(variable.attributes, "formula_terms")));
    for (const auto& [key, value] : by_all_attributes ? variable.attributes : meaning_of(variable))
      topics.insert(fmt::format("{}/{}", name, key));
  };
  add("", file.field.variable, false);
  for (const auto& [name, label] : file.field.labels)
    add(name, label.variable, is_mapping(file.field, name));
  for (const auto& [name, dimensions] : file.unread) topics.insert(name);
  for (const auto& [key, value] : file.field.file_attributes)
    if (key.starts_with(kDigestPrefix)) topics.insert(key);
  for (const auto& [key, value] : placing_of(file.field)) topics.insert(key);
  return topics;
}

}  // namespace

bool describes_one_file(const std::string& name) {
  return name.starts_with("forecast_") || name == "expver";
}

bool says_where(const Field& field, const std::string& name) {
  const Variable& label = field.labels.at(name).variable;
  const bool is_of_one_file =
      has_origin(units_and_calendar(field, label).first) || describes_one_file(name);
  return !is_ancillary(field, name) && !is_mapping(field, name) &&
         !(label.extents.empty() && is_of_one_file);
}

void Agreement::add(const std::string& name, const Described& file) {
  for (const auto& witness : witnesses_) {
    in_context(fmt::format("{} and {} do not match", witness.first, name),
               [&] { compare(witness.second, file); });
  }
  const std::size_t known = topics_.size();
  topics_.merge(topics_of(file));
  if (topics_.size() > known) witnesses_.emplace_back(name, file);
}

void Agreement::compare(const Described& one, const Described& other) {
  const Field& a = one.field;
  const Field& b = other.field;
  require_same("dimensions", shape_text(a.variable, time_), shape_text(b.variable, time_));
  const TimeScale scale = TimeScale::of(a, a.variable);
  const TimeScale other_scale = TimeScale::of(b, b.variable);
  if (!scale.is_like(other_scale)) require_same_units("units", scale.units, other_scale.units);
  if (has_origin(scale.units) && !calendars_agree(scale.calendar, other_scale.calendar))
    require_same("calendars", scale.calendar, other_scale.calendar);
  require_same_meaning(a.variable, b.variable);
  require_same_placing(a, b);
  for (const std::string& name : a.variable.dimensions) {
    if (a.labels.contains(name) != b.labels.contains(name) ||
        one.unread.contains(name) != other.unread.contains(name))
      fail("only one has the coordinate \"{}\"", name);
  }
  const std::vector<const Variable*> mappings = mappings_of(a);
  const std::vector<const Variable*> other_mappings = mappings_of(b);
  for (std::size_t k = 0; k < std::min(mappings.size(), other_mappings.size()); ++k)
    require_same_projection(*mappings[k], *other_mappings[k]);

  for (const auto& [name, label] : b.labels)
    if (!a.labels.contains(name)) unshared_.insert(name);
  for (const auto& [name, label] : a.labels) {
    if (!b.labels.contains(name)) {
      unshared_.insert(name);
      continue;
    }
    try {
      compare_label(a, b, name);
    } catch (const Error&) {
      if (!is_ancillary(a, name) || !is_ancillary(b, name)) throw;
      unshared_.insert(name);
    }
  }
  require_same_digests(a, b);
  require_same_digests(b, a);
}

void Agreement::compare_label(const Field& one, const Field& other, const std::string& name) {
  const Label& a = one.labels.at(name);
  const Label& b = other.labels.at(name);
  if (is_mapping(one, name) || is_mapping(other, name)) {
    require_same_projection(a.variable, b.variable);
    if (a.variable.dimensions != b.variable.dimensions) unshared_.insert(name);
    if (a.variable.extents.empty() || b.variable.extents.empty()) return;
  }
  const auto [units, calendar] = units_and_calendar(one, a.variable);
  const auto [other_units, other_calendar] = units_and_calendar(other, b.variable);
  const bool is_time = has_origin(units) && has_origin(other_units);
  const bool has_single = a.variable.extents.empty() || b.variable.extents.empty();
  if (has_single && (is_time || describes_one_file(name))) {
    if (units != other_units || calendar != other_calendar ||
        a.variable.dimensions != b.variable.dimensions || !have_same_elements(a, b))
      unshared_.insert(name);
    return;
  }
  require_same(name + " dimensions", shape_text(a.variable, time_), shape_text(b.variable, time_));
  require_same_meaning(a.variable, b.variable);
  const bool changes = std::ranges::count(a.variable.dimensions, time_) > 0;
  if (a.text.has_value() != b.text.has_value())
    fail("the coordinate \"{}\" is text in one, and numbers in the other", name);
  const bool is_converted = changes && TimeScale{units}.is_like({other_units});
  if (!is_converted || !calendars_agree(calendar, other_calendar))
    require_same("calendars", calendar, other_calendar);
  if (!is_converted) require_same_units(name + " units", units, other_units);
  if (!is_time) {  // Ferret may give the origin apart from the units.
    require_same(name + " origins", labels::text_of(a.variable.attributes, "time_origin"),
                 labels::text_of(b.variable.attributes, "time_origin"));
  }
  if (!changes && !have_same_elements(a, b) && (is_time || !differ_only_by_rounding(a, b)))
    fail("they have different values of the coordinate \"{}\"{}", name, difference_text(a, b));
  compare_formulas(one, other, name);
}

// Files may give a term's variable different names.
void Agreement::compare_formulas(const Field& one, const Field& other,
                                 const std::string& name) const {
  const auto others = formula_of(other.labels.at(name).variable);
  for (const auto& [term, mine] : formula_of(one.labels.at(name).variable)) {
    const auto theirs = others.find(term);
    if (theirs == others.end() || theirs->second == mine) continue;
    const auto a = one.labels.find(mine);
    const auto b = other.labels.find(theirs->second);
    if (a == one.labels.end() || b == other.labels.end()) continue;
    const bool changes = std::ranges::count(a->second.variable.dimensions, time_) > 0;
    if (changes ? other.labels.contains(mine) : !have_same_elements(a->second, b->second))
      fail(R"(the term {} of "{}" is "{}" in one, and "{}" in the other)", term, name, mine,
           theirs->second);
  }
}

}  // namespace tarn::files
