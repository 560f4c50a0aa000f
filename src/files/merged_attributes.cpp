#include "files/merged_attributes.hpp"

#include "files/calendar.hpp"
#include "files/digest.hpp"
#include "files/labels/references.hpp"
#include "files/meaning.hpp"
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

}  // namespace

bool is_mask(const Variable& variable) { return text_of(variable.attributes, "dtype") == "bool"; }

bool is_duration(const Variable& variable) {
  return text_of(variable.attributes, "dtype").starts_with("timedelta64");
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
  const TypedAttributes placing = placing_of(next);
  whole.file_attributes.insert(placing.begin(), placing.end());
  if (is_array) return;
  const TypedAttributes agreed = placing_of(whole);
  const auto is_digest = [](const auto& entry) { return entry.first.starts_with(kDigestPrefix); };
  std::erase_if(whole.file_attributes, [&](const auto& entry) {
    return !is_digest(entry) && !agreed.contains(entry.first) &&
           text_of(entry.second) != text_of(next.file_attributes, entry.first);
  });
  for (const auto& entry : next.file_attributes)
    if (is_digest(entry)) whole.file_attributes.insert(entry);
}

}  // namespace tarn::files
