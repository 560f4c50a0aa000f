#include "files/encoding.hpp"
#include "files/labels/stored.hpp"
#include "tarn/files.hpp"

namespace tarn {
namespace {

std::vector<std::int64_t> integers_of(const std::vector<labels::Number>& numbers) {
  if (!std::ranges::all_of(numbers, files::can_hold<std::int64_t>)) return {};
  return {numbers.begin(), numbers.end()};
}

}  // namespace

std::vector<std::string> dimensions(const std::string& name) {
  return labels::dimensions_of(describe(name));
}

Coordinate coordinate(const std::string& name, const std::string& coordinate_name) {
  const labels::Field field = labels::load(describe(name));
  const auto found = field.labels.find(coordinate_name);
  if (found == field.labels.end()) {
    std::vector<std::string> names;
    for (const auto& [other, label] : field.labels) names.push_back(other);
    labels::fail(R"("{}" has no coordinate "{}". It has: {})", name, coordinate_name,
                 names.empty() ? "none" : fmt::format("{}", fmt::join(names, ", ")));
  }
  const auto& [variable, values] = found->second;
  const std::vector<labels::Number> numbers = values.numbers();
  Coordinate result{variable.dimensions, {numbers.begin(), numbers.end()}};
  if (!labels::is_float(values.type)) result.integers = integers_of(numbers);
  for (const auto& [key, value] : variable.attributes)
    result.attributes[key] = labels::text_of(value);
  return result;
}

bool remove_with_coordinates(const std::string& name) { return labels::remove_with_field(name); }

}  // namespace tarn
