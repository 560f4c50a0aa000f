#include "files/labels/view.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "files/labels/references.hpp"
#include "files/labels/stacking.hpp"

namespace tarn::labels {
namespace {

// A label with this attribute has no values. It says that a formula's term of its name is an array
// of its own, beside this one.
constexpr const char* kIsArrayKey = "tarn:is_array";

// A label may have axes of its own, as bounds do, but none that the array no longer has.
bool fits(const Variable& label, const Variable& now, const std::set<std::string>& former_axes) {
  for (std::size_t axis = 0; axis < label.dimensions.size(); ++axis) {
    const std::string& name = label.dimensions[axis];
    const auto found = std::ranges::find(now.dimensions, name);
    if (found == now.dimensions.end()
            ? former_axes.contains(name)
            : now.extents[found - now.dimensions.begin()] != label.extents[axis])
      return false;
  }
  return true;
}

}  // namespace

View::View(StoredField stored, const Description& array, Axes axes)
    : field(std::move(stored.field)),
      former_axes(std::move(stored.former_axes)),
      original(std::move(stored.unstacked)) {
  const std::string name =
      array.name.substr(0, array.is_tag ? array.name.rfind('@') : std::string::npos);
  const Variable imported = std::exchange(field.variable, {.name = name.substr(name.rfind('/') + 1),
                                                           .type = array.type,
                                                           .dimensions = dimensions_of(array),
                                                           .extents = array.extents});
  if (extra_axes(imported.extents) > 0)
    original = {.dimensions = imported.dimensions, .extents = imported.extents};
  if (axes == Axes::kOfVariable && extra_axes(original.extents) > 0)
    field.variable = unstacked(std::move(field.variable), original);
  for (const auto& [name, text] : array.attributes) {
    if (name == kDimensionsKey || name == kFieldKey) continue;
    const auto typed = imported.attributes.find(name);
    const bool unchanged = typed != imported.attributes.end() && text_of(typed->second) == text;
    field.variable.attributes[name] = unchanged ? typed->second : Attribute(text);
  }
  if (const auto own = imported.attributes.find(kDimensionsKey);
      own != imported.attributes.end() && imported.dimensions == field.variable.dimensions)
    field.variable.attributes.insert(*own);
  former_axes.insert(imported.dimensions.begin(), imported.dimensions.end());
  for (auto at = field.labels.begin(); at != field.labels.end();) {
    const auto label = at++;
    if (!fits(label->second.variable, field.variable, former_axes))
      hidden.insert(field.labels.extract(label));
  }
}

Field View::shown() && {
  // The array's own attributes may also name other arrays, or be no names at all.
  const TypedAttributes own = field.variable.attributes;
  drop_dangling_references(field);
  std::erase_if(field.labels, [](const auto& entry) {
    return entry.second.variable.attributes.contains(kIsArrayKey);
  });
  const auto is_hidden = [&](const std::string& name) { return hidden.contains(name); };
  for (const auto& [key, value] : own) {
    if (is_reference(key) && std::ranges::none_of(references_in(own, key), is_hidden))
      field.variable.attributes[key] = value;
  }
  // With this mark, which came with a mask's attributes, xarray would show numbers as booleans.
  if (field.variable.type != ElementType::int8 && text_of(own, "dtype") == "bool")
    field.variable.attributes.erase("dtype");
  return std::move(field);
}

StoredField View::whole() && {
  for (const auto& [name, label] : field.labels)
    for (const std::string& dimension : label.variable.dimensions) former_axes.erase(dimension);
  field.labels.merge(hidden);
  return {std::move(field), std::move(former_axes), std::move(original)};
}

std::vector<std::string> dimensions_of(const Description& array) {
  std::vector<std::string> names;
  if (const auto found = array.attributes.find(kDimensionsKey); found != array.attributes.end())
    names = absl::StrSplit(found->second, ',', absl::SkipWhitespace());
  for (std::string& name : names) absl::StripAsciiWhitespace(&name);
  if (names.size() == array.extents.size()) return names;
  names.clear();
  for (std::size_t axis = 0; axis < array.extents.size(); ++axis)
    names.push_back(default_dimension(axis));
  return names;
}

}  // namespace tarn::labels
