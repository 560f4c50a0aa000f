#include "files/contents.hpp"

#include <set>

#include "files/encoding.hpp"
#include "files/time_axis.hpp"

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

bool are_same(const Label& a, const Label& b) {
  const auto says_same = [&](const char* key) {
    return labels::text_of(a.variable.attributes, key) ==
           labels::text_of(b.variable.attributes, key);
  };
  const auto same = [](Number x, Number y) { return x == y || (std::isnan(x) && std::isnan(y)); };
  // A scalar may be a grid mapping, which is its attributes.
  const auto is_shared = [&](const auto& entry) { return says_same(entry.first.c_str()); };
  return a.variable.dimensions == b.variable.dimensions && a.text == b.text &&
         std::ranges::equal(a.values.numbers(), b.values.numbers(), same) && says_same("units") &&
         says_same("calendar") && says_same("positive") &&
         (!a.variable.attributes.contains("grid_mapping_name") ||
          std::ranges::all_of(a.variable.attributes, is_shared));
}

}  // namespace

Contents contents_of(std::vector<Field> fields) {
  Contents contents;
  Lengths lengths;
  std::set<std::string> disputed;
  for (Field& field : fields) {
    separate_unnamed_axes(field, lengths);
    add_dimensions(field.variable, lengths);
    for (const auto& [name, label] : field.labels) {
      add_dimensions(label.variable, lengths);
      const auto [known, is_new] = contents.labels.try_emplace(name, label);
      if (!is_new && !are_same(known->second, label)) {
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
    contents.variables.push_back({std::move(field.variable)});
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
  return contents;
}

}  // namespace tarn::files
