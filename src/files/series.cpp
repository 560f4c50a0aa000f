#include "files/series.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <cmath>
#include <set>

#include "files/calendar.hpp"

namespace tarn::files {
namespace {

using labels::text_of;

// A file that is being joined. Of its labels, it keeps those that change with time.
struct Part {
  Source source;
  Field field;
};

std::optional<std::size_t> axis_of(const Variable& variable, const std::string& dimension) {
  const auto found = std::ranges::find(variable.dimensions, dimension);
  if (found == variable.dimensions.end()) return std::nullopt;
  return found - variable.dimensions.begin();
}

bool has_origin(const std::string& units) {
  return absl::StrContains(absl::AsciiStrToLower(units), " since ");
}

std::size_t time_axis_of(const Part& part) {
  const std::vector<std::string>& dimensions = part.field.variable.dimensions;
  for (std::size_t axis = 0; axis < dimensions.size(); ++axis) {
    const auto found = part.field.labels.find(dimensions[axis]);
    if (found == part.field.labels.end()) continue;
    const Variable& label = found->second.variable;
    if (label.dimensions == std::vector{label.name} &&
        (has_origin(text_of(label.attributes, "units")) ||
         text_of(label.attributes, "axis") == "T" ||
         text_of(label.attributes, "standard_name") == "time" ||
         absl::EqualsIgnoreCase(label.name, "time")))
      return axis;
  }
  fail("files are joined along time, but in {} none of the dimensions ({}) has a time coordinate",
       part.source.path().string(), fmt::join(dimensions, ", "));
}

// As in "time, lat=90, lon=180".
std::string shape_text(const Variable& variable, const std::string& time) {
  std::vector<std::string> axes = variable.dimensions;
  for (std::size_t axis = 0; axis < axes.size(); ++axis)
    if (axes[axis] != time) axes[axis] += fmt::format("={}", variable.extents[axis]);
  return fmt::format("{}", fmt::join(axes, ", "));
}

ElementType common_type(ElementType a, ElementType b) {
  if (a == b) return a;
  const auto fits_float = [](ElementType type) {
    return type == ElementType::float32 || size_of(type) <= 2;
  };
  return fits_float(a) && fits_float(b) ? ElementType::float32 : ElementType::float64;
}

// One file may hold as doubles what another holds as floats.
bool have_same_values(const Values& a, const Values& b) {
  if (a.type == b.type && a.bytes == b.bytes) return true;
  const bool as_floats = a.type == ElementType::float32 || b.type == ElementType::float32;
  return std::ranges::equal(a.numbers(), b.numbers(), [&](Number x, Number y) {
    return (std::isnan(x) && std::isnan(y)) ||
           (as_floats ? static_cast<float>(x) == static_cast<float>(y) : x == y);
  });
}

// The time units of a label, which for bounds are those of their coordinate.
std::pair<std::string, std::string> units_and_calendar(const Field& field, const Variable& label) {
  const TypedAttributes* attributes = &label.attributes;
  for (const auto& [name, other] : field.labels) {
    if (!label.attributes.contains("units") &&
        (text_of(other.variable.attributes, "bounds") == label.name ||
         text_of(other.variable.attributes, "climatology") == label.name))
      attributes = &other.variable.attributes;
  }
  return {text_of(*attributes, "units"), calendar_of(*attributes)};
}

class Joiner {
 public:
  explicit Joiner(Part first)
      : axis_(time_axis_of(first)),
        time_(first.field.variable.dimensions[axis_]),
        texts_(first.source.take_texts()) {
    parts_.push_back(std::move(first));
  }

  std::size_t axis() const { return axis_; }

  void add(Part part) {
    in_context(pair_text(parts_.front(), part) + " do not match", [&] {
      compare(part.field);
      compare(part.source.take_texts());
    });
    std::erase_if(part.field.labels,
                  [&](const auto& entry) { return !axis_of(entry.second.variable, time_); });
    parts_.push_back(std::move(part));
  }

  // Gives the joined field, and the sources in order.
  Field join(std::vector<Source>& sources, std::vector<std::string>& warnings) && {
    for (const std::string& name : dropped_) {
      warnings.push_back(
          fmt::format("the coordinate \"{}\" was not kept, as the files differ in it", name));
      parts_.front().field.labels.erase(name);
    }
    std::map<std::string, Label> kept = parts_.front().field.labels;
    sort();
    for (auto& [name, label] : kept)
      if (const auto axis = axis_of(label.variable, time_)) label = joined_label(name, *axis);

    Field field{parts_.front().field.variable, std::move(kept),
                parts_.front().field.file_attributes};
    field.variable.extents[axis_] = 0;
    for (Part& part : parts_) {
      field.variable.type = common_type(field.variable.type, part.source.type());
      field.variable.extents[axis_] += part.source.extents()[axis_];
      keep_shared(field.variable.attributes, part.field.variable.attributes);
      keep_shared(field.file_attributes, part.field.file_attributes);
      sources.push_back(std::move(part.source));
    }
    labels::drop_dangling_references(field);
    return field;
  }

 private:
  static std::string pair_text(const Part& a, const Part& b) {
    return fmt::format("{} and {}", a.source.path().string(), b.source.path().string());
  }

  // What is true of one file only, such as its range of values, is not true of the whole.
  static void keep_shared(TypedAttributes& attributes, const TypedAttributes& others) {
    std::erase_if(attributes, [&](const auto& entry) {
      return entry.first != "coordinates" && text_of(entry.second) != text_of(others, entry.first);
    });
  }

  static void require_same(const std::string& what, const std::string& a, const std::string& b) {
    if (a != b) fail(R"(they have the {} "{}" and "{}")", what, a, b);
  }

  void compare(const Field& field) {
    const Field& first = parts_.front().field;
    require_same("dimensions", shape_text(first.variable, time_),
                 shape_text(field.variable, time_));
    require_same("units", text_of(first.variable.attributes, "units"),
                 text_of(field.variable.attributes, "units"));
    for (const std::string& name : first.variable.dimensions) {
      if (first.labels.contains(name) != field.labels.contains(name))
        fail("only one has the coordinate \"{}\"", name);
    }
    for (const auto& [name, label] : first.labels) {
      const auto other = field.labels.find(name);
      if (other == field.labels.end()) {
        dropped_.insert(name);
      } else {
        compare(label, field, other->second);
      }
    }
  }

  void compare(const std::map<std::string, Text>& texts) const {
    for (const auto& [name, text] : texts) {
      const auto first = texts_.find(name);
      if (first != texts_.end() && std::ranges::count(text.dimensions, time_) == 0 &&
          !text.dimensions.empty() && first->second != text)
        fail("they have different values of the coordinate \"{}\"", name);
    }
  }

  void compare(const Label& label, const Field& field, const Label& other) {
    const std::string& name = label.variable.name;
    const auto [units, calendar] = units_and_calendar(parts_.front().field, label.variable);
    const auto [other_units, other_calendar] = units_and_calendar(field, other.variable);
    const bool is_time = has_origin(units) && has_origin(other_units);
    // Such as the time at which each file's forecast began.
    if (label.variable.extents.empty() && (is_time || absl::StartsWith(name, "forecast_"))) {
      if (units != other_units || !have_same_values(label.values, other.values))
        dropped_.insert(name);
      return;
    }
    require_same(name + " dimensions", shape_text(label.variable, time_),
                 shape_text(other.variable, time_));
    require_same("calendars", calendar, other_calendar);
    const bool changes = axis_of(label.variable, time_).has_value();
    if (!changes || !is_time) require_same(name + " units", units, other_units);
    const bool is_mapping = label.variable.attributes.contains("grid_mapping_name");
    if (!changes && !is_mapping && !have_same_values(label.values, other.values))
      fail("they have different values of the coordinate \"{}\"", name);
  }

  // A part's values of a label, in the units that `model` has for it.
  static Values values_in(const Part& part, const std::string& name, const Field& model) {
    const Label& label = part.field.labels.at(name);
    const auto own = units_and_calendar(part.field, label.variable);
    const auto wanted = units_and_calendar(model, model.labels.at(name).variable);
    if (own.first == wanted.first) return label.values;
    return in_context(part.source.path().string(), [&] {
      const TimeUnits from(own.first, own.second);
      const TimeUnits to(wanted.first, wanted.second);
      std::vector<Number> times = label.values.numbers();
      for (Number& time : times) time = from.convert(time, to);
      return Values::of(ElementType::float64, times);
    });
  }

  void sort() {
    std::vector<std::pair<std::vector<Number>, std::size_t>> order;
    for (std::size_t k = 0; k < parts_.size(); ++k) {
      std::vector<Number> times = values_in(parts_[k], time_, parts_.front().field).numbers();
      if (std::ranges::any_of(times, [](Number time) { return std::isnan(time); }) ||
          std::ranges::adjacent_find(times, std::greater_equal()) != times.end())
        fail("the times in {} do not increase, so it can't be joined to other files",
             parts_[k].source.path().string());
      order.emplace_back(std::move(times), k);
    }
    std::ranges::sort(order);
    for (std::size_t k = 1; k < order.size(); ++k) {
      const auto& [earlier, earlier_part] = order[k - 1];
      const auto& [later, later_part] = order[k];
      if (earlier.empty() || earlier.back() < later.front()) continue;
      fail("{} overlap in time: one runs from {} to {}, and the other from {} to {} ({})",
           pair_text(parts_[earlier_part], parts_[later_part]), earlier.front(), earlier.back(),
           later.front(), later.back(),
           text_of(parts_.front().field.labels.at(time_).variable.attributes, "units"));
    }
    std::vector<Part> sorted;
    sorted.reserve(parts_.size());
    for (const auto& [times, k] : order) sorted.push_back(std::move(parts_[k]));
    parts_ = std::move(sorted);
  }

  Label joined_label(const std::string& name, std::size_t axis) const {
    const Field& model = parts_.front().field;
    Variable variable = model.labels.at(name).variable;
    variable.attributes.erase("actual_range");
    variable.extents[axis] = 0;
    std::vector<std::pair<Region, Values>> pieces;
    for (const Part& part : parts_) {
      Region region = dynamic::whole(part.field.labels.at(name).variable.extents);
      region.first[axis] = variable.extents[axis];
      variable.extents[axis] += region.extents[axis];
      pieces.emplace_back(region, values_in(part, name, model));
      variable.type = common_type(variable.type, pieces.back().second.type);
    }
    Values values = Values::zeros(variable.type, dynamic::count_of(variable.extents));
    for (const auto& [region, piece] : pieces) {
      dynamic::copy_shared(converted(piece, values.type).bytes.data(), region,
                           dynamic::strides_of(region.extents), values.bytes.data(),
                           dynamic::whole(variable.extents), size_of(values.type));
    }
    return {variable, std::move(values)};
  }

  std::size_t axis_;
  std::string time_;
  std::map<std::string, Text> texts_;  // The first part's.
  std::vector<Part> parts_;
  std::set<std::string> dropped_;
};

}  // namespace

Series::Series(const std::vector<Path>& paths, const std::string& variable) {
  if (paths.empty()) fail("no file was given");
  const auto open = [&](const Path& path) {
    auto [source, field] = Source::open(path, variable, warnings_);
    return Part{std::move(source), std::move(field)};
  };
  Part first = open(paths.front());
  if (paths.size() == 1) {
    field_ = std::move(first.field);
    sources_.push_back(std::move(first.source));
    return;
  }
  Joiner joiner(std::move(first));
  for (const Path& path : std::span(paths).subspan(1)) joiner.add(open(path));
  time_axis_ = joiner.axis();
  field_ = std::move(joiner).join(sources_, warnings_);
}

Values Series::read(const Region& region) const {
  const ElementType type = field_.variable.type;
  Values values{type};
  Index start = 0;
  for (const Source& source : sources_) {
    Region held = dynamic::whole(source.extents());
    held.first[time_axis_] = std::exchange(start, start + held.extents[time_axis_]);
    const Region shared = dynamic::intersection(held, region);
    if (shared.extents[time_axis_] == 0) continue;
    Region local = shared;
    local.first[time_axis_] -= held.first[time_axis_];
    Values piece = converted(source.read(local), type);
    if (shared.extents == region.extents) return piece;
    if (values.bytes.empty()) values = Values::zeros(type, dynamic::count_of(region.extents));
    dynamic::copy_shared(piece.bytes.data(), shared, dynamic::strides_of(shared.extents),
                         values.bytes.data(), region, size_of(type));
  }
  return values;
}

}  // namespace tarn::files
