#include "files/contents.hpp"

#include <set>

#include "files/calendar.hpp"
#include "files/encoding.hpp"
#include "files/labels/references.hpp"
#include "files/meaning.hpp"
#include "files/time_axis.hpp"
#include "files/utf8.hpp"

namespace tarn::files {
namespace {

using Lengths = std::map<std::string, Index>;

// Axes that have no names of their own need not be the same in two arrays.
void separate_unnamed_axes(Field& field, const Lengths& lengths) {
  for (std::size_t axis = 0; axis < field.variable.extents.size(); ++axis) {
    const std::string name = field.variable.dimensions[axis];
    const auto known = lengths.find(name);
    if (name == labels::default_dimension(axis) && known != lengths.end() &&
        known->second != field.variable.extents[axis])
      rename_dimension(field, name, field.variable.name + "_" + name);
  }
}

void add_dimensions(const Variable& variable, Lengths& lengths) {
  for (std::size_t axis = 0; axis < variable.extents.size(); ++axis) {
    const auto& [name, length] =
        *lengths.try_emplace(variable.dimensions[axis], variable.extents[axis]).first;
    if (length != variable.extents[axis]) {
      fail(R"(two axes of different lengths, {} and {}, are named "{}". One is of "{}")", length,
           variable.extents[axis], name, variable.name);
    }
  }
}

using UnitsAndCalendar = std::pair<std::string, std::string>;

// Whether these numbers are the same times in both, however those are spelt.
bool are_same_times(const Values& times, const UnitsAndCalendar& a, const UnitsAndCalendar& b) {
  if (!has_origin(a.first) || !has_origin(b.first) || !calendars_agree(a.second, b.second))
    return false;
  try {
    const TimeUnits from(a.first, a.second);
    const TimeUnits to(b.first, b.second);
    // This throws for a time before the calendars agree.
    if (a.second != b.second)
      for (const Number time : times.numbers()) from.convert(time, to);
    return from.convert(0, to) == 0 && from.convert(1, to) == 1;
  } catch (const Error&) {
    return false;
  }
}

// Other programs see only the first one's attributes, so they must mean the same.
bool can_share(const Label& a, const Label& b, bool is_mapping, bool have_same_times) {
  const auto says_same = [&](const char* key) {
    return labels::text_of(a.variable.attributes, key) ==
           labels::text_of(b.variable.attributes, key);
  };
  const bool have_formulas = a.variable.attributes.contains("formula_terms") &&
                             b.variable.attributes.contains("formula_terms");
  try {
    require_same_meaning(a.variable, b.variable);
    if (is_mapping) require_same_projection(a.variable, b.variable);
  } catch (const Error&) {
    return false;
  }
  return a.variable.dimensions == b.variable.dimensions && a.text == b.text &&
         are_equal(a.values, b.values) &&
         (have_same_times || (says_same("units") && says_same("calendar"))) &&
         says_same("positive") && (!have_formulas || says_same("formula_terms"));
}

// An array stands for any copy of it that another holds as a formula's term.
void drop_copies_of_terms(std::vector<Field>& fields) {
  std::set<std::string> arrays;
  for (const Field& field : fields) arrays.insert(field.variable.name);
  for (Field& field : fields) {
    std::set<std::string> copies;
    for (const auto& [name, label] : field.labels) {
      for (std::string& term : labels::references_in(label.variable.attributes, "formula_terms"))
        if (term != name && term != field.variable.name && arrays.contains(term))
          copies.insert(std::move(term));
    }
    for (const std::string& name : copies) field.labels.erase(name);
  }
}

}  // namespace

Contents contents_of(std::vector<Field> fields) {
  drop_copies_of_terms(fields);
  Contents contents;
  Lengths lengths;
  std::set<std::string> disputed;
  std::map<std::string, UnitsAndCalendar> units;  // Of each label that is kept.
  for (Field& field : fields) {
    for (auto& [name, label] : field.labels)
      if (label.text) convert_to_utf8(*label.text, "");
    Field original = field;
    separate_unnamed_axes(field, lengths);
    add_dimensions(field.variable, lengths);
    for (const auto& [name, label] : field.labels) {
      add_dimensions(label.variable, lengths);
      const auto [known, is_new] = contents.labels.try_emplace(name, label);
      const UnitsAndCalendar own = units_and_calendar(field, label.variable);
      const UnitsAndCalendar& kept = units.try_emplace(name, own).first->second;
      if (!is_new && !can_share(known->second, label, is_mapping(field, name),
                                are_same_times(label.values, kept, own))) {
        fail(R"("{}" has another coordinate "{}" than an array before it. Export it by itself)",
             field.variable.name, name);
      }
    }
    for (const auto& [key, value] : field.file_attributes) {
      const Attribute& known = contents.attributes.try_emplace(key, value).first->second;
      if (labels::text_of(known) != labels::text_of(value)) disputed.insert(key);
    }
    // A reader would apply an attribute such as scale_factor to values that are already decoded.
    field.variable.attributes = without_encoding(std::move(field.variable.attributes));
    contents.variables.push_back({std::move(field.variable), {}, std::move(original)});
  }
  for (const std::string& key : disputed) contents.attributes.erase(key);
  std::set<std::string> names;
  for (const Variable& variable : contents.variables) {
    if (contents.labels.contains(variable.name))
      fail(R"(a variable would have the same name as the coordinate "{}". Rename the array)",
           variable.name);
    if (!names.insert(variable.name).second)
      fail(R"(two variables would be named "{}". Rename one of the arrays)", variable.name);
  }
  const auto is_absent = [&](const std::string& term) {
    return !names.contains(term) && !contents.labels.contains(term);
  };
  for (auto& [name, label] : contents.labels) {
    auto& attributes = label.variable.attributes;
    if (std::ranges::any_of(labels::references_in(attributes, "formula_terms"), is_absent))
      attributes.erase("formula_terms");
  }
  return contents;
}

}  // namespace tarn::files
