#include "files/series.hpp"

#include <cmath>

#include "files/agreement.hpp"
#include "files/calendar.hpp"
#include "files/labels/references.hpp"
#include "files/time_axis.hpp"

namespace tarn::files {
namespace {

using labels::text_of;

// A file that is being joined. Of its labels, it keeps those that change with time.
struct Part {
  Source source;
  Field field;
  std::string time;  // What the file itself calls that dimension.
};

std::optional<std::size_t> axis_of(const Variable& variable, const std::string& dimension) {
  const auto found = std::ranges::find(variable.dimensions, dimension);
  if (found == variable.dimensions.end()) return std::nullopt;
  return found - variable.dimensions.begin();
}

TimeAxis required_time_axis(const Source& source, const Field& field) {
  if (std::optional<TimeAxis> found = time_axis_of(field)) return std::move(*found);
  fail("files are joined along time, but in {} none of the dimensions ({}) has a time coordinate",
       source.path().string(), fmt::join(field.variable.dimensions, ", "));
}

ElementType common_type(ElementType a, ElementType b) {
  if (a == b) return a;
  const auto fits_float = [](ElementType type) {
    return type == ElementType::float32 || size_of(type) <= 2;
  };
  return fits_float(a) && fits_float(b) ? ElementType::float32 : ElementType::float64;
}

class Joiner {
 public:
  Joiner(Source source, Described described)
      : Joiner(required_time_axis(source, described.field), std::move(source),
               std::move(described)) {}

  std::size_t axis() const { return axis_; }

  void add(Source source, Described described) {
    // One product may change its name for time, as ERA5 did to valid_time.
    const std::string own_time = time_axis_of(described.field).value_or(TimeAxis{}).dimension;
    rename_dimension(described.field, own_time, time_);
    in_context(pair_text(parts_.front().source, source) + " do not match",
               [&] { agreement_.check(described); });
    Field& field = described.field;
    if (!field.labels.contains(times_))
      fail("{} do not match: only one has the coordinate \"{}\"",
           pair_text(parts_.front().source, source), times_);
    std::erase_if(field.labels,
                  [&](const auto& entry) { return !axis_of(entry.second.variable, time_); });
    count_bytes(field);
    parts_.push_back({std::move(source), std::move(field), own_time});
  }

  // Gives the joined field, and the sources in order.
  Field join(std::vector<Source>& sources, Warnings& warnings) && {
    std::map<std::string, Label> kept = parts_.front().field.labels;
    for (const std::string& name : agreement_.unshared()) {
      warnings.add("the coordinate \"{}\" was not kept, as the files differ in it", name);
      kept.erase(name);
    }
    for (const auto& [name, bytes] : bytes_) {
      if (is_too_large(name) && kept.erase(name) > 0)
        warnings.add(
            "the coordinate \"{}\" was not kept, as it is over {} MiB. Import it as an array of "
            "its own",
            name, kMostLabelBytes >> 20);
    }
    sort();
    for (auto& [name, label] : kept)
      if (const auto axis = axis_of(label.variable, time_)) label = joined_label(name, *axis);

    Field field{parts_.front().field.variable, std::move(kept),
                parts_.front().field.file_attributes};
    field.variable.extents[axis_] = 0;
    for (Part& part : parts_) {
      field.variable.type = common_type(field.variable.type, part.source.type());
      field.variable.extents[axis_] += part.source.extents()[axis_];
      const std::string methods = text_of(part.field.variable.attributes, "cell_methods");
      if (methods != text_of(parts_.front().field.variable.attributes, "cell_methods")) {
        warnings.add(R"(the files differ in cell_methods, such as "{}" and "{}")",
                     text_of(parts_.front().field.variable.attributes, "cell_methods"), methods);
      }
      keep_shared(field.variable.attributes, part.field.variable.attributes);
      keep_shared(field.file_attributes, part.field.file_attributes);
      sources.push_back(std::move(part.source));
    }
    labels::drop_dangling_references(field);
    rename_dimension(field, time_, parts_.front().time);
    return field;
  }

 private:
  Joiner(TimeAxis time, Source&& source, Described&& described)
      : parts_{{std::move(source), described.field, time.dimension}},
        axis_(time.axis),
        time_(std::move(time.dimension)),
        times_(std::move(time.coordinate)),
        agreement_(std::move(described), time_) {
    count_bytes(parts_.front().field);
  }

  static std::string pair_text(const Source& a, const Source& b) {
    return fmt::format("{} and {}", a.path().string(), b.path().string());
  }

  bool is_too_large(const std::string& name) const {
    return name != times_ && bytes_.at(name) > kMostLabelBytes;
  }

  // Lets go of the values of a label that has grown too large to keep.
  void count_bytes(Field& field) {
    for (auto& [name, label] : field.labels) {
      if (!axis_of(label.variable, time_)) continue;
      bytes_[name] += std::ssize(label.values.bytes);
      if (is_too_large(name)) label.values = {};
    }
  }

  // What is true of one file only, such as its range of values, is not true of the whole.
  static void keep_shared(TypedAttributes& attributes, const TypedAttributes& others) {
    std::erase_if(attributes, [&](const auto& entry) {
      // The files agree in these, though they may spell them differently.
      return !labels::is_reference(entry.first) && entry.first != "units" &&
             text_of(entry.second) != text_of(others, entry.first);
    });
  }

  // A part's values of a label, in the units that `model` has for it.
  static Values values_in(const Part& part, const std::string& name, const Field& model) {
    return in_context(part.source.path().string(),
                      [&] { return in_units_of(model, part.field, name); });
  }

  void sort() {
    std::vector<std::pair<std::vector<Number>, std::size_t>> order;
    for (std::size_t k = 0; k < parts_.size(); ++k) {
      std::vector<Number> times = values_in(parts_[k], times_, parts_.front().field).numbers();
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
           pair_text(parts_[earlier_part].source, parts_[later_part].source), earlier.front(),
           earlier.back(), later.front(), later.back(),
           text_of(parts_.front().field.labels.at(times_).variable.attributes, "units"));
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
    if (model.labels.at(name).text) return joined_text(std::move(variable), axis);
    std::vector<std::pair<Region, Values>> pieces;
    for (const Part& part : parts_) {
      Region region = dynamic::whole(part.field.labels.at(name).variable.extents);
      region.first[axis] = variable.extents[axis];
      variable.extents[axis] += region.extents[axis];
      pieces.emplace_back(region, values_in(part, name, model));
      const ElementType type = pieces.back().second.type;
      const bool are_integers = !is_float(type) && !is_float(variable.type);
      variable.type = are_integers && type != variable.type ? ElementType::int64
                                                            : common_type(variable.type, type);
    }
    Values values = Values::zeros(variable.type, dynamic::count_of(variable.extents));
    for (const auto& [region, piece] : pieces) {
      dynamic::copy_shared(converted(piece, values.type).bytes.data(), region,
                           dynamic::strides_of(region.extents), values.bytes.data(),
                           dynamic::whole(variable.extents), size_of(values.type));
    }
    return {variable, std::move(values)};
  }

  Label joined_text(Variable variable, std::size_t axis) const {
    const Shape& extents = variable.extents;
    const Index runs = dynamic::count_of({extents.begin(), extents.begin() + std::ptrdiff_t(axis)});
    labels::Strings lines;
    for (Index run = 0; run < runs; ++run) {
      for (const Part& part : parts_) {
        const Label& label = part.field.labels.at(variable.name);
        if (!label.text) continue;
        const Index length = std::ssize(*label.text) / runs;
        std::copy_n(label.text->begin() + run * length, length, std::back_inserter(lines));
      }
    }
    for (const Part& part : parts_) variable.extents[axis] += part.source.extents()[axis_];
    return {std::move(variable), {}, std::move(lines)};
  }

  std::vector<Part> parts_;
  std::size_t axis_;
  std::string time_;   // The dimension.
  std::string times_;  // The label that holds the times.
  Agreement agreement_;
  std::map<std::string, Index> bytes_;  // Of each label that changes with time, in all the parts.
};

}  // namespace

Series::Series(const std::vector<Path>& paths, const std::string& variable,
               const Readings& readings) {
  if (paths.empty()) fail("no file was given");
  auto [first, described] = Source::open(paths.front(), variable, readings, warnings_);
  if (paths.size() == 1) {
    field_ = std::move(described.field);
    sources_.push_back(std::move(first));
    return;
  }
  Joiner joiner(std::move(first), std::move(described));
  for (const Path& path : std::span(paths).subspan(1)) {
    auto [source, more] = Source::open(path, variable, readings, warnings_);
    joiner.add(std::move(source), std::move(more));
  }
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
