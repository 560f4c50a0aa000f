#include "files/series.hpp"

#include "files/agreement.hpp"
#include "files/joining.hpp"
#include "files/labels/references.hpp"
#include "files/meaning.hpp"
#include "files/nodes/importing.hpp"
#include "files/time_axis.hpp"

namespace tarn::files {
namespace {

using labels::text_of;

// A file that is being joined. Only those of its labels that change with time keep their values.
struct Part {
  Source source;
  Field field;
  std::string time;                          // What the file itself calls that dimension.
  std::map<std::string, std::string> paths;  // Of its labels, by the names that the file gives.
};

TimeAxis required_time_axis(const Source& source, const Field& field) {
  if (std::optional<TimeAxis> found = time_axis_of(field)) return std::move(*found);
  fail("files are joined along time, but in {} none of the dimensions ({}) has a time coordinate",
       source.path().string(), fmt::join(field.variable.dimensions, ", "));
}

// If the variable itself holds times, gives it units in which each file's whole numbers stay whole.
void choose_scale(Variable& variable, const std::vector<Source>& sources,
                  const std::vector<TimeScale>& scales) {
  std::vector<Times> steps;
  for (const TimeScale& scale : scales)
    if (scale != scales.front() && scale.is_like(scales.front())) steps.push_back({scale, {0, 1}});
  if (steps.empty()) return;
  steps.push_back({scales.front(), {0, 1}});
  variable.attributes["units"] = whole_scale(scales.front(), steps).value_or(scales.front()).units;
  const bool has_floats = std::ranges::any_of(sources, is_float, &Source::type);
  variable.type = has_floats ? ElementType::float64 : ElementType::int64;
  variable.attributes.erase("actual_range");
}

class Joiner {
 public:
  explicit Joiner(TimeAxis time)
      : axis_(time.axis), time_(std::move(time.dimension)), agreement_(time_) {}

  std::size_t axis() const { return axis_; }

  void add(Source source, Described described) {
    Field& field = described.field;
    // One product may change its name for time, as ERA5 did to valid_time.
    const std::string own_time = required_time_axis(source, field).dimension;
    rename_dimension(field, own_time, time_);
    make_mappings_single(field, time_);
    agreement_.add(source.path().string(), described);
    for (auto& [name, label] : field.labels) {
      const bool changes = axis_of(label.variable, time_).has_value();
      if (changes && label.variable.extents.size() > 1)
        bytes_[name] += std::ssize(label.values.bytes);
      if (!changes || bytes_[name] > kMostLabelBytes) label = {label.variable};
    }
    parts_.push_back({std::move(source), std::move(field), own_time, std::move(described.paths)});
  }

  // Gives the joined field, and the sources and their scales in order.
  Field join(std::vector<Source>& sources, std::vector<TimeScale>& scales, Series::Kept& kept,
             Warnings& warnings) && {
    for (const std::string& name : agreement_.unshared())
      if (drop(name))
        warnings.add("the coordinate \"{}\" was not kept, as the files differ in it", name);
    for (const auto& [name, bytes] : bytes_) {
      if (bytes > kMostLabelBytes && drop(name))
        warnings.add(
            "the coordinate \"{}\" was not kept, as it is over {} MiB. Import it as an array of "
            "its own",
            name, kMostLabelBytes >> 20);
    }
    sort();
    std::vector<const Field*> fields;
    fields.reserve(parts_.size());
    for (const Part& part : parts_) fields.push_back(&part.field);
    refine_times(parts_.front().field, {fields.begin() + 1, fields.end()}, time_);
    Field field = parts_.front().field;
    for (auto& [name, label] : field.labels) {
      const TypedAttributes earliest = label.variable.attributes;
      if (axis_of(label.variable, time_)) {
        label = joined_label(fields, name, time_);
      } else {
        label = agreement_.first().labels.at(name);
        label.variable.attributes = earliest;
      }
    }
    field.variable.extents[axis_] = 0;
    for (Part& part : parts_) {
      field.variable.type = common_type(field.variable.type, part.source.type());
      field.variable.extents[axis_] += part.source.extents()[axis_];
      merge_attributes(field, part.field, /*is_array=*/false, warnings);
      scales.push_back(TimeScale::of(part.field, part.field.variable));
      for (const auto& [name, path] : part.paths)
        if (field.labels.contains(name == part.time ? time_ : name))
          kept.emplace_back(part.source.path(), path);
      sources.push_back(std::move(part.source));
    }
    choose_scale(field.variable, sources, scales);
    labels::drop_dangling_references(field);
    rename_dimension(field, time_, parts_.front().time);
    return field;
  }

 private:
  static std::string pair_text(const Source& a, const Source& b) {
    return fmt::format("{} and {}", a.path().string(), b.path().string());
  }

  // Returns whether any part had that label.
  bool drop(const std::string& name) {
    std::size_t count = 0;
    for (Part& part : parts_) count += part.field.labels.erase(name);
    return count > 0;
  }

  void sort() {
    const Field& model = parts_.front().field;
    const TimeAxis shared = time_axis_of(model).value_or(TimeAxis{});
    if (shared.dimension != time_) fail("the files have no time coordinate in common");
    const Variable& coordinate = model.labels.at(shared.coordinate).variable;
    std::vector<std::pair<std::vector<Number>, std::size_t>> order;
    for (std::size_t k = 0; k < parts_.size(); ++k) {
      in_context(parts_[k].source.path().string(), [&] {
        order.emplace_back(in_units_of(model, parts_[k].field, shared.coordinate).numbers(), k);
        require_increasing(order.back().first, coordinate);
      });
    }
    std::ranges::sort(order);
    for (std::size_t k = 1; k < order.size(); ++k) {
      const auto& [earlier, earlier_part] = order[k - 1];
      const auto& [later, later_part] = order[k];
      if (earlier.empty() || earlier.back() < later.front()) continue;
      fail("{} overlap in time: one runs from {} to {}, and the other from {} to {} ({})",
           pair_text(parts_[earlier_part].source, parts_[later_part].source), earlier.front(),
           earlier.back(), later.front(), later.back(), text_of(coordinate.attributes, "units"));
    }
    std::vector<Part> sorted;
    sorted.reserve(parts_.size());
    for (const auto& [times, k] : order) sorted.push_back(std::move(parts_[k]));
    parts_ = std::move(sorted);
  }

  std::vector<Part> parts_;
  std::size_t axis_;
  std::string time_;  // The dimension.
  Agreement agreement_;
  std::map<std::string, Index>
      bytes_;  // Of each label along time and another axis, in all the parts.
};

}  // namespace

Series::Series(std::vector<Path> paths, const std::string& variable, const Readings& readings,
               Nodes& nodes, bool is_to_grow) {
  if (paths.empty()) fail("no file was given");
  std::ranges::sort(paths);  // So that not even a message depends on their order.
  for (const Path& path : paths)
    if (std::error_code ignored; !std::filesystem::is_directory(path, ignored))
      at_start_.note(path);
  auto [first, described] = Source::open(paths.front(), variable, readings, warnings_);
  if (paths.size() > 1 || is_to_grow) first.find_times(described.field);
  if (paths.size() == 1) {
    field_ = std::move(described.field);
    for (const auto& [name, path] : described.paths) kept_.emplace_back(first.path(), path);
    sources_.push_back(std::move(first));
    scales_.push_back(TimeScale::of(field_, field_.variable));
    return;
  }
  Joiner joiner(required_time_axis(first, described.field));
  const std::size_t bytes_each = wire::encode_flat(described).size();
  joiner.add(std::move(first), std::move(described));
  open_each(nodes, std::span(paths).subspan(1), variable, readings, bytes_each, warnings_,
            [&](Source source, Described more) {
              source.find_times(more.field);
              joiner.add(std::move(source), std::move(more));
            });
  time_axis_ = joiner.axis();
  field_ = std::move(joiner).join(sources_, scales_, kept_, warnings_);
  for (const Source& source : std::span(sources_).first(sources_.size() - 1))
    starts_.push_back(starts_.back() + source.extents()[time_axis_]);
}

Stamps Series::stamps() const {
  Stamps all = at_start_;
  for (const Source& source : sources_) all.merge(source.stamps());
  return all;
}

Excerpt Series::excerpt(const Region& region, const Field& target) const {
  Excerpt excerpt{region, target.variable.type, TimeScale::of(target, target.variable)};
  const Index first = region.first[time_axis_];
  for (std::size_t k = std::ranges::upper_bound(starts_, first) - starts_.begin() - 1;
       k < sources_.size() && starts_[k] < first + region.extents[time_axis_]; ++k) {
    Region held = dynamic::whole(sources_[k].extents());
    held.first[time_axis_] = starts_[k];
    const Region shared = dynamic::intersection(held, region);
    if (shared.extents[time_axis_] == 0) continue;
    Region local = shared;
    local.first[time_axis_] -= starts_[k];
    excerpt.pieces.push_back({sources_[k], scales_[k], local, shared});
  }
  return excerpt;
}

void Series::weigh(const Region& region, const std::vector<Decoder::Evidence>& evidence) const {
  for (std::size_t k = 0; const Excerpt::Piece& piece : excerpt(region, field_).pieces)
    piece.source.decoder().weigh(evidence.at(k++));
}

Values Excerpt::read() const {
  Values values{type};
  for (const auto& [source, own_scale, local, shared] : pieces) {
    Values piece = converted(source.read(local), own_scale, scale, type);
    if (shared.extents == region.extents) return piece;
    if (values.bytes.empty()) values = Values::zeros(type, dynamic::count_of(region.extents));
    dynamic::copy_shared(piece.bytes.data(), shared, dynamic::strides_of(shared.extents),
                         values.bytes.data(), region, size_of(type));
  }
  return values;
}

}  // namespace tarn::files
