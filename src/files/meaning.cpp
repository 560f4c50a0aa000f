#include "files/meaning.hpp"

#include <cmath>
#include <regex>

#include "files/labels/references.hpp"

namespace tarn::files {
namespace {

using labels::text_of;

// The EPSG code with which a WKT or a name such as "epsg:4326" ends, or nothing.
std::string code_in(const std::string& text) {
  constexpr std::size_t kEnd = 80;
  static const std::regex kForm(R"re((?:ID|AUTHORITY)\["EPSG", *"?(\d+)"?\]\s*\]\s*$)re"
                                R"(|^(?:\+init=|urn:ogc:def:crs:)?EPSG::?(\d+)$)",
                                std::regex::icase);
  const std::string end = text.substr(text.size() - std::min(text.size(), kEnd));
  std::smatch parts;
  return std::regex_search(end, parts, kForm) ? parts.str(1) + parts.str(2) : "";
}

void require_same_attribute(const Variable& a, const Variable& b, const std::string& key) {
  const auto numbers_in = [&](const Variable& variable) {
    const auto found = variable.attributes.find(key);
    return found == variable.attributes.end() ? nullptr : std::get_if<Values>(&found->second);
  };
  const std::string code = code_in(text_of(a.attributes, key));
  if (!code.empty() && code == code_in(text_of(b.attributes, key))) return;
  const Values* x = numbers_in(a);
  const Values* y = numbers_in(b);
  if (x == nullptr || y == nullptr || !have_same_values(*x, *y))
    require_same(a.name + " " + key, text_of(a.attributes, key), text_of(b.attributes, key));
}

std::string wkt_of(const Variable& mapping) {
  return text_of(mapping.attributes,
                 mapping.attributes.contains("crs_wkt") ? "crs_wkt" : "spatial_ref");
}

// Whether its attributes define the projection without its WKT.
bool has_parameters(const Variable& mapping) {
  const auto is_parameter = [](const auto& entry) {
    const std::string& key = entry.first;
    return std::holds_alternative<Values>(entry.second) && !key.starts_with("semi_") &&
           key != "inverse_flattening" && key != "earth_radius" && !key.ends_with("prime_meridian");
  };
  const std::string name = text_of(mapping.attributes, "grid_mapping_name");
  return name == "latitude_longitude" ||
         (!name.empty() && std::ranges::any_of(mapping.attributes, is_parameter));
}

}  // namespace

bool have_same_values(const Values& a, const Values& b) {
  if (a.type == b.type && a.bytes == b.bytes) return true;
  const bool as_floats = is_float(a.type) && is_float(b.type) && a.type != b.type;
  return std::ranges::equal(a.numbers(), b.numbers(), [&](Number x, Number y) {
    return (std::isnan(x) && std::isnan(y)) ||
           (as_floats ? static_cast<float>(x) == static_cast<float>(y) : x == y);
  });
}

TypedAttributes meaning_of(const Variable& variable) {
  TypedAttributes meaning;
  for (const char* key :
       {"standard_name", "positive", "flag_values", "flag_masks", "flag_meanings", "compress",
        "crs", "proj:code", "proj:epsg", "proj:transform", "spatial:transform"}) {
    if (variable.attributes.contains(key) && text_of(variable.attributes, key) != "unknown")
      meaning[key] = variable.attributes.at(key);
  }
  return meaning;
}

bool defines_projection(const Variable& variable) {
  return variable.attributes.contains("grid_mapping_name") ||
         (variable.extents.empty() && !wkt_of(variable).empty());
}

bool is_mapping(const Field& field, const std::string& name) {
  const Variable& label = field.labels.at(name).variable;
  const std::vector<std::string> named =
      labels::references_in(field.variable.attributes, "grid_mapping");
  // The attribute's long form names coordinates too.
  const bool is_named =
      named == std::vector{name} || (label.extents.empty() && std::ranges::count(named, name) > 0);
  return is_named || defines_projection(label);
}

void require_same(const std::string& what, const std::string& a, const std::string& b) {
  if (a != b) fail(R"(they have the {} "{}" and "{}")", what, a, b);
}

void require_same_meaning(const Variable& a, const Variable& b) {
  const TypedAttributes other = meaning_of(b);
  for (const auto& [key, value] : meaning_of(a))
    if (other.contains(key)) require_same_attribute(a, b, key);
}

TypedAttributes placing_of(const Field& field) {
  std::vector<const char*> keys = {"crs", "proj:code", "proj:epsg", "proj:transform",
                                   "spatial:transform"};
  // A nest that moves has coordinates for each time.
  const auto is_map = [](const auto& entry) { return entry.second.variable.extents.size() > 2; };
  if (field.file_attributes.contains("MAP_PROJ") && std::ranges::none_of(field.labels, is_map))
    keys.insert(keys.end(), {"MAP_PROJ", "TRUELAT1", "TRUELAT2", "STAND_LON", "POLE_LAT",
                             "POLE_LON", "CEN_LAT", "CEN_LON", "DX", "DY"});
  TypedAttributes placing;
  for (const char* key : keys)
    if (field.file_attributes.contains(key)) placing[key] = field.file_attributes.at(key);
  return placing;
}

void require_same_placing(const Field& a, const Field& b) {
  for (const auto& entry : placing_of(a)) {
    const std::string& key = entry.first;
    if (!b.file_attributes.contains(key)) continue;
    const auto only_that = [&](const Field& field) {
      return Variable{.name = "attributes", .attributes = {{key, field.file_attributes.at(key)}}};
    };
    require_same_attribute(only_that(a), only_that(b), key);
  }
}

// Each library words the same projection's WKT differently, so that is compared only where nothing
// else defines it.
void require_same_projection(const Variable& a, const Variable& b) {
  const bool has_codes = !code_in(wkt_of(a)).empty() && !code_in(wkt_of(b)).empty();
  const bool is_defined = has_codes || (has_parameters(a) && has_parameters(b));
  for (const Variable* one : {&a, &b}) {
    for (const auto& [key, value] : one->attributes) {
      const bool is_prose = key == "long_name" || key == "comment" || key == "history" ||
                            key == "description" || key == "units" || key == "coordinates";
      const bool is_wording = key.ends_with("_name") && key != "grid_mapping_name";
      const bool is_in_both = a.attributes.contains(key) && b.attributes.contains(key);
      if (is_prose || key == "crs_wkt" || key == "spatial_ref" || (is_defined && is_wording))
        continue;
      if (is_in_both || std::holds_alternative<Values>(value)) require_same_attribute(a, b, key);
    }
  }
  if (has_codes) require_same(a.name + " EPSG codes", code_in(wkt_of(a)), code_in(wkt_of(b)));
  if (!is_defined && !wkt_of(a).empty() && !wkt_of(b).empty())
    require_same(a.name + " WKT", wkt_of(a), wkt_of(b));
}

}  // namespace tarn::files
