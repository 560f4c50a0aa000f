#include "files/encoding.hpp"
#include "files/labels/references.hpp"
#include "files/labels/stored.hpp"
#include "tarn/files.hpp"

namespace tarn {
namespace {

using labels::fail;

std::vector<std::int64_t> integers_of(const std::vector<labels::Number>& numbers) {
  if (!std::ranges::all_of(numbers, files::can_hold<std::int64_t>)) return {};
  return {numbers.begin(), numbers.end()};
}

labels::Label& label_in(labels::Field& field, const std::string& array, const std::string& name) {
  const auto found = field.labels.find(name);
  if (found != field.labels.end()) return found->second;
  std::vector<std::string> names;
  names.reserve(field.labels.size());
  for (const auto& [other, label] : field.labels) names.push_back(other);
  fail(R"("{}" has no coordinate "{}". It has: {})", array, name,
       names.empty() ? "none" : fmt::format("{}", fmt::join(names, ", ")));
}

// The length of each dimension that the field has, leaving out the label `except`.
std::map<std::string, Index> lengths_in(const labels::Field& field, const std::string& except) {
  std::map<std::string, Index> lengths;
  const auto add = [&](const labels::Variable& variable) {
    for (std::size_t axis = 0; axis < variable.extents.size(); ++axis)
      lengths.emplace(variable.dimensions[axis], variable.extents[axis]);
  };
  add(field.variable);
  for (const auto& [name, label] : field.labels)
    if (name != except) add(label.variable);
  return lengths;
}

labels::Label label_of(const labels::Field& field, const std::string& name,
                       const Coordinate& given) {
  labels::Label label{{.name = name, .dimensions = given.dimensions}};
  if (!given.text.empty()) {
    label.text = given.text;
  } else if (given.integers.empty()) {
    label.values =
        labels::Values::of(ElementType::float64, {given.values.begin(), given.values.end()});
  } else {
    // Otherwise an edit to the values of a coordinate that was read would be lost.
    const auto same = [](double value, std::int64_t exact) {
      return value == static_cast<double>(exact);
    };
    if (!given.values.empty() && !std::ranges::equal(given.values, given.integers, same))
      fail("its values and its integers differ. Clear those that are not meant");
    label.values =
        labels::Values::of(ElementType::int64, {given.integers.begin(), given.integers.end()});
  }
  labels::Variable& variable = label.variable;
  variable.type = label.values.type;
  variable.attributes.insert(given.attributes.begin(), given.attributes.end());

  const auto count = static_cast<Index>(std::max(given.text.size(), label.values.size()));
  const std::map<std::string, Index> lengths = lengths_in(field, name);
  if (variable.dimensions.empty() && (count != 1 || lengths.contains(name)))
    variable.dimensions = {name};
  for (const std::string& dimension : variable.dimensions) {
    if (const auto known = lengths.find(dimension); known != lengths.end()) {
      variable.extents.push_back(known->second);
    } else if (!variable.extents.empty() && &dimension == &variable.dimensions.back()) {
      variable.extents.push_back(count / std::max<Index>(dynamic::count_of(variable.extents), 1));
    } else {
      fail("the array has no dimension \"{}\". It has: {}", dimension,
           fmt::join(field.variable.dimensions, ", "));
    }
  }
  if (count != dynamic::count_of(variable.extents))
    fail("it has {} elements, but its dimensions ({}) are {} long", count,
         fmt::join(variable.dimensions, ", "), fmt::join(variable.extents, "x"));
  return label;
}

// A file's readers take a variable for a coordinate only if some attribute names it.
void mention(labels::Field& field, const std::string& name) {
  labels::TypedAttributes& own = field.variable.attributes;
  bool is_named = std::ranges::count(field.variable.dimensions, name) > 0;
  const auto look_in = [&](const labels::TypedAttributes& attributes) {
    for (const auto& [key, value] : attributes)
      is_named |= labels::is_reference(key) &&
                  std::ranges::count(labels::references_in(attributes, key), name) > 0;
  };
  look_in(own);
  for (const auto& [other, label] : field.labels) look_in(label.variable.attributes);
  if (is_named) return;
  const std::string others = labels::text_of(own, "coordinates");
  own["coordinates"] = others.empty() ? name : others + " " + name;
}

// Bounds are named by their coordinate, so the array no longer names them itself.
void unmention_bounds(labels::Field& field, const labels::Variable& coordinate) {
  labels::TypedAttributes& own = field.variable.attributes;
  std::vector<std::string> names = labels::references_in(own, "coordinates");
  const auto is_bounds = [&](const std::string& name) {
    return name == labels::text_of(coordinate.attributes, "bounds") ||
           name == labels::text_of(coordinate.attributes, "climatology");
  };
  if (std::erase_if(names, is_bounds) == 0) return;
  own["coordinates"] = fmt::format("{}", fmt::join(names, " "));
  if (names.empty()) own.erase("coordinates");
}

void change_coordinate(const std::string& array, const std::string& name,
                       const std::function<void(labels::Field&)>& change) {
  labels::update(array, [&](labels::Field& field) {
    files::in_context(fmt::format(R"(cannot set the coordinate "{}" of "{}")", name, array), [&] {
      labels::TypedAttributes before;
      if (field.labels.contains(name)) before = field.labels.at(name).variable.attributes;
      change(field);
      const labels::Variable& variable = field.labels.at(name).variable;
      for (const auto& [key, value] : variable.attributes) {
        files::check_can_be_set(key);
        if (!labels::is_reference(key) || labels::text_of(before, key) == labels::text_of(value))
          continue;
        for (const std::string& other : labels::references_in(variable.attributes, key))
          if (!field.labels.contains(other))
            fail(R"(its {} names "{}". Set that first)", key, other);
      }
      unmention_bounds(field, variable);
    });
  });
}

}  // namespace

std::vector<std::string> dimensions(const std::string& name) {
  return labels::dimensions_of(describe(name));
}

Coordinate coordinate(const std::string& name, const std::string& coordinate_name) {
  labels::Field field = labels::load(labels::look_up(name), labels::Axes::kOfVariable);
  const auto& [variable, values, text] = label_in(field, name, coordinate_name);
  const std::vector<labels::Number> numbers = values.numbers();
  Coordinate result{variable.dimensions, {numbers.begin(), numbers.end()}};
  if (!labels::is_float(values.type)) result.integers = integers_of(numbers);
  if (text) result.text = *text;
  for (const auto& [key, value] : variable.attributes)
    result.attributes[key] = labels::text_of(value);
  return result;
}

void set_coordinate(const std::string& name, const std::string& coordinate_name,
                    const Coordinate& coordinate) {
  change_coordinate(name, coordinate_name, [&](labels::Field& field) {
    if (coordinate_name.empty() || coordinate_name.find_first_of(" ,/\t\r\n") != std::string::npos)
      fail("a coordinate's name may not be empty, or have a space, a comma or a slash");
    field.labels[coordinate_name] = label_of(field, coordinate_name, coordinate);
    mention(field, coordinate_name);
  });
}

void set_coordinate_attributes(const std::string& name, const std::string& coordinate_name,
                               const AttributeChanges& changes) {
  change_coordinate(name, coordinate_name, [&](labels::Field& field) {
    labels::TypedAttributes& attributes =
        label_in(field, name, coordinate_name).variable.attributes;
    for (const auto& [key, value] : changes) {
      attributes.erase(key);
      if (value) attributes[key] = *value;
    }
  });
}

bool remove_with_coordinates(const std::string& name) { return labels::remove_with_field(name); }

}  // namespace tarn
