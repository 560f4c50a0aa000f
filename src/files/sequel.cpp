#include "files/sequel.hpp"

#include "files/agreement.hpp"
#include "files/decoder.hpp"
#include "files/time_axis.hpp"

namespace tarn::files {

std::string times_to_grow_along(const Field& field) {
  const std::optional<TimeAxis> time = time_axis_of(field);
  if (!time || time->axis != 0 || field.variable.extents.size() > kMaxRank) {
    fail(
        "only a variable of up to four axes, of which the first has a time coordinate, can grow. "
        "This one has ({})",
        fmt::join(field.variable.dimensions, ", "));
  }
  return time->coordinate;
}

labels::NewElements sequel_to(const Field& array, Field later, Warnings& warnings) {
  const std::string times = times_to_grow_along(array);
  const std::string& time = array.variable.dimensions.front();
  times_to_grow_along(later);
  rename_dimension(later, std::string(later.variable.dimensions.front()), time);
  Agreement agreement({array}, time);
  in_context("the array and the files do not match", [&] { agreement.check({later}); });

  labels::NewElements more;
  for (const auto& [name, label] : array.labels) {
    const bool is_shared = !agreement.unshared().contains(name);
    if (std::ranges::count(label.variable.dimensions, time) == 0) {
      if (!is_shared)
        warnings.add("the array keeps its coordinate \"{}\", which the files don't share", name);
    } else if (!is_shared) {
      fail("the files do not have the array's coordinate \"{}\"", name);
    } else if (const auto& text = later.labels.at(name).text) {
      more[name] = *text;
    } else {
      more[name] = in_context(fmt::format("the coordinate \"{}\"", name), [&, &key = name] {
        return converted(in_units_of(array, later, key), array.labels.at(key).values.type)
            .numbers();
      });
    }
  }
  std::vector<Number> order = std::get<std::vector<Number>>(more.at(times));
  if (const std::vector<Number> held = array.labels.at(times).values.numbers(); !held.empty())
    order.insert(order.begin(), held.back());
  const auto clash = std::ranges::adjacent_find(order, std::not_fn(std::less()));
  if (clash != order.end()) {
    fail("times must increase, but {} would follow {} ({})", clash[1], clash[0],
         labels::text_of(array.labels.at(times).variable.attributes, "units"));
  }
  return more;
}

}  // namespace tarn::files
