#include "files/label_reader.hpp"

#include "files/agreement.hpp"
#include "files/calendar.hpp"
#include "files/decoder.hpp"
#include "files/digest.hpp"
#include "files/gaps.hpp"
#include "files/labels/references.hpp"
#include "files/limits.hpp"
#include "files/meaning.hpp"
#include "files/tiles.hpp"
#include "files/time_axis.hpp"
#include "files/time_scales.hpp"
#include "files/utf8.hpp"

namespace tarn::files {
namespace {

// An ancillary variable, such as an error or a flag, is data, and often as large as the array.
constexpr Index kMostAncillaryBytes = Index{16} << 20;

bool is_too_large(const Stored& label, Index most) {
  return dynamic::count_of(label.extents) * static_cast<Index>(size_of(label.type)) > most;
}

// The parts in which to read a label that is too large to keep. None cuts a line of text.
std::vector<Region> tiles_of(const Stored& label) {
  if (label.holds.empty())
    return plan_tiles(label.extents, Shape(label.extents.size(), 1), label.chunk, sizeof(Number))
        .tiles;
  Shape rows = label.extents;
  rows[0] = std::max<Index>(1, kMostTextElements / (dynamic::count_of(rows) / rows[0]));
  const Region all = dynamic::whole(label.extents);
  std::vector<Region> tiles;
  dynamic::for_each_cell(all, rows, [&](const Shape& /*position*/, const Region& cell) {
    tiles.push_back(dynamic::intersection(cell, all));
  });
  return tiles;
}

// The paths that a reference may mean, nearest first (CF 2.7).
std::vector<std::string> paths_for(const std::string& user, const std::string& reference) {
  std::vector<std::string> paths;
  for (Path group = Path(user).parent_path();; group = group.parent_path()) {
    paths.push_back((group / reference).lexically_normal().relative_path());
    if (group.empty()) return paths;
  }
}

bool is_monotonic(const std::vector<Number>& numbers) {
  return std::ranges::adjacent_find(numbers, std::greater_equal()) == numbers.end() ||
         std::ranges::adjacent_find(numbers, std::less_equal()) == numbers.end();
}

bool has_missing(const Values& stored, const Encoding& encoding) {
  return with_element_type(stored.type, [&]<class T>(T) {
    return std::ranges::any_of(stored.elements<T>(), [&](Number number) {
      return encoding.stored_range.excludes(number) || number == encoding.ambiguous_fill ||
             std::ranges::count(encoding.missing, number) > 0;
    });
  });
}

// What may mark a label's values as missing.
struct Masking {
  bool by_limits = true;
  bool by_fill = true;
  bool by_zero = true;
};

// A label is read without limits that make no sense, such as a date in text.
Encoding usable_encoding_of(Stored& stored) {
  try {
    return encoding_of(stored);
  } catch (const Error&) {
    for (const char* name : kLimitAttributes) stored.attributes.erase(name);
    return encoding_of(stored);
  }
}

// The default fill is far from any real label, unless it is the last of the unsigned numbers, or an
// axis may count up from it.
void settle_default_fill(Stored& stored, ElementType type, bool is_axis, Readings::Fill chosen) {
  const std::optional<DefaultFill> fill = std::exchange(stored.default_fill, std::nullopt);
  if (!fill || fill->means == DefaultFill::Means::data) return;
  const bool may_be_real =
      range_of(type).least == 0 || type != stored.type || (is_axis && size_of(type) == 2);
  if (chosen != Readings::Fill::unknown || fill->means == DefaultFill::Means::unknown ||
      may_be_real) {
    stored.default_fill = fill;
  } else {
    stored.attributes.try_emplace("_FillValue", fill->value);
  }
}

Label decoded_as(Stored stored, Values values, const Masking& masking, const Readings& readings) {
  TypedAttributes& attributes = stored.attributes;
  const Encoding unchosen = usable_encoding_of(stored);
  if (!masking.by_limits && !unchosen.range_if_signed) {
    // The limits may be all that says that the values are unsigned.
    if (unchosen.stored_type > stored.type) attributes["_Unsigned"] = "true";
    for (const char* name : kLimitAttributes) attributes.erase(name);
  }
  if (!masking.by_fill) stored.default_fill.reset();
  settle_default_fill(stored, unchosen.stored_type, !masking.by_limits, readings.fill);
  for (const char* name : {"_FillValue", "missing_value"}) {
    if (!masking.by_fill || (!masking.by_zero && labels::text_of(attributes, name) == "0"))
      attributes.erase(name);
  }
  const Decoder decoder(stored, readings);
  const Encoding& encoding = decoder.encoding();
  Variable variable = decoder.describe(stored);
  // All the values are at hand, so integers stay integers unless one is missing.
  values.type = encoding.stored_type;
  if (is_float(stored.type) || encoding.is_packed() || stored.written ||
      has_missing(values, encoding))
    values = decoder.decode(std::move(values), dynamic::whole(stored.extents));
  decoder.check_whole();
  variable.type = values.type;
  return {std::move(variable), std::move(values)};
}

// A choice of limits was made for the main variable, so here it only answers questions.
Label decoded(Stored stored, Values values, const Masking& masking, const Readings& readings) {
  if (readings.limits != Readings::Limits::unknown) {
    try {
      return decoded_as(stored, values, masking, {.fill = readings.fill});
    } catch (const Error&) {  // If it was no such question, it comes again.
    }
  }
  return decoded_as(std::move(stored), std::move(values), masking, readings);
}

Label text_label(const Stored& stored, Text text) {
  Shape extents = stored.extents;
  extents.resize(text.dimensions.size());
  return {{.name = Path(stored.name).filename(),
           .dimensions = std::move(text.dimensions),
           .extents = std::move(extents),
           .attributes = without_encoding(stored.attributes)},
          {},
          std::move(text.lines)};
}

// Bounds are in their coordinate's units and calendar (CF 7.1), even if they state only a part.
void inherit_time_units(const Variable& coordinate, Variable& bounds) {
  if (!has_origin(labels::text_of(coordinate.attributes, "units"))) return;
  if (!has_origin(labels::text_of(bounds.attributes, "units"))) bounds.attributes.erase("units");
  bounds.attributes.erase("calendar");
  if (bounds.attributes.contains("units") && coordinate.attributes.contains("calendar"))
    bounds.attributes["calendar"] = coordinate.attributes.at("calendar");
}

class LabelReader {
 public:
  LabelReader(const Reader& reader, const Stored& main, const Readings& readings,
              Warnings& warnings)
      : reader_(reader), main_(main), readings_(readings), warnings_(warnings) {
    add_dimensions(main);
    kept_[main.name] = "";
  }

  Described read(Variable variable) && {
    Field& field = result_.field;
    Path group;
    field.file_attributes = without_encoding(reader_.attributes(""));
    for (const Path& part : Path(main_.name).parent_path()) {
      group /= part;
      for (auto& [name, value] : without_encoding(reader_.attributes(group)))
        field.file_attributes[name] = std::move(value);
    }
    for (const std::string& dimension : main_.dimensions) read_axis(dimension);
    follow_references(main_.name, variable, {});
    field.variable = std::move(variable);
    if (main_.attributes.contains(kGdalProjectionKey))
      field.variable.attributes.try_emplace("crs", main_.attributes.at(kGdalProjectionKey));
    take_units_if_bounds(field.variable);
    if (!time_axis_of(field)) read_times_of_wrf();
    for (auto& [name, label] : field.labels) {
      if (label.values.type == ElementType::int64 &&
          are_time_units(TimeScale::of(field, label.variable).units))
        blank_missing_times(label);
    }
    // Only files that have times are joined, and they may differ in what lies along time.
    if (const std::optional<TimeAxis> time = time_axis_of(field)) {
      for (const Stored& stored : large_places_)
        if (std::ranges::count(stored.dimensions, time->dimension) == 0) add_digest(stored);
      for (const auto& [name, dimensions] : result_.unread) {
        if (std::ranges::count(dimensions, time->dimension) == 0 && !describes_one_file(name))
          field.file_attributes[std::string(kDigestPrefix) + name] = digest_of_unread(dimensions);
      }
    }
    return std::move(result_);
  }

 private:
  struct Dimension {
    Index extent = 0;
    int id = 0;
  };

  static Dimension dimension_of(const Stored& variable, std::size_t axis) {
    return {variable.extents[axis],
            variable.dimension_ids.empty() ? 0 : variable.dimension_ids[axis]};
  }

  void add_dimensions(const Stored& variable) {
    for (std::size_t axis = 0; axis < variable.dimensions.size(); ++axis)
      dimensions_.try_emplace(variable.dimensions[axis], dimension_of(variable, axis));
  }

  // Whether it has another dimension of the same name as one of the field's.
  bool has_namesake_of(const Stored& variable, const std::string& name) const {
    for (std::size_t axis = 0; axis < variable.dimensions.size(); ++axis) {
      if (variable.dimensions[axis] == name && dimensions_.contains(name) &&
          dimension_of(variable, axis).id != dimensions_.at(name).id)
        return true;
    }
    return false;
  }

  // A dimension's coordinate may be in any group, if the format can tell that it is that one's.
  void read_axis(const std::string& dimension) {
    std::vector<std::string> paths = paths_for(main_.name, dimension);
    if (!main_.dimension_ids.empty()) {
      std::ranges::copy_if(reader_.names(), std::back_inserter(paths),
                           [&](const Path& path) { return path.filename() == dimension; });
    }
    for (const std::string& path : paths) {
      const std::optional<Stored> stored = reader_.find(path);
      if (!stored || has_namesake_of(*stored, dimension) ||
          (!main_.dimension_ids.empty() && std::ranges::count(stored->dimensions, dimension) == 0))
        continue;
      keep(*stored, "", {.by_limits = false});
      return;
    }
  }

  // WRF gives its dates in a variable that no attribute names.
  void read_times_of_wrf() {
    const std::optional<Stored> times = reader_.find(Path(main_.name).replace_filename("Times"));
    if (times && !times->holds.empty() && !times->dimensions.empty() &&
        times->dimensions.front() == main_.dimensions.front())
      keep(*times, "coordinates", {});
  }

  // Bounds that are imported by themselves no longer have a coordinate to give them their units.
  void take_units_if_bounds(Variable& variable) const {
    if (std::ranges::count(main_.extents, 2) == 0) return;
    const bool has_units = main_.attributes.contains("units");
    if (has_units && !are_time_units(labels::text_of(main_.attributes, "units"))) return;
    std::set<std::string> paths;
    for (const auto& [name, path] : result_.paths) paths.insert(path);
    for (const std::string& path : has_units ? std::vector<std::string>() : reader_.names())
      if (Path(path).parent_path() == Path(main_.name).parent_path()) paths.insert(path);
    for (const std::string& path : paths) {
      const std::optional<Variable> owner = reader_.glance_at(path);
      if (!owner || !are_time_units(labels::text_of(owner->attributes, "units"))) continue;
      for (const char* key : {"bounds", "climatology"}) {
        if (std::ranges::count(paths_for(path, labels::text_of(owner->attributes, key)),
                               main_.name) == 0)
          continue;
        inherit_time_units(*owner, variable);
        for (const char* shared : {"units", "calendar", "month_lengths", "leap_year", "leap_month"})
          if (owner->attributes.contains(shared))
            variable.attributes.try_emplace(shared, owner->attributes.at(shared));
      }
    }
  }

  void follow_references(const std::string& path, Variable& variable, const Masking& masking) {
    const auto follow = [&](const std::string& key, const std::string& reference) -> std::string {
      try {
        return follow_reference(path, variable, key, reference, masking);
      } catch (const Error& error) {
        if (main_.is_exported) throw;
        // The values can be placed without these.
        if (key != "ancillary_variables" && key != "cell_measures" && key != "formula_terms") throw;
        warnings_.add("the variable \"{}\" was not kept: {}", reference, error.what());
        return "";
      }
    };
    labels::rename_references(variable.attributes, follow);
  }

  // Returns the name by which `user`, which is at `path`, is to refer to the variable from now on.
  std::string follow_reference(const std::string& path, const Variable& user,
                               const std::string& key, const std::string& reference,
                               const Masking& masking) {
    const bool is_bounds = key == "bounds" || key == "climatology";
    for (const std::string& candidate : paths_for(path, reference)) {
      std::optional<Stored> stored = reader_.find(candidate);
      if (!stored) continue;
      if (!place(*stored, is_bounds ? user : main_, is_bounds)) unplaced_.insert(stored->name);
      const bool is_mapping = key == "grid_mapping" && stored->extents.empty();
      std::string name =
          keep(*stored, key, is_bounds ? masking : Masking{!is_mapping, !is_mapping});
      const auto kept = result_.field.labels.find(name);
      if (is_bounds && kept != result_.field.labels.end())
        inherit_time_units(user, kept->second.variable);
      return name;
    }
    if (key != "cell_measures") return "";
    declare_external(reference);
    return reference;
  }

  // Gives the label's loose axes those of its user's dimensions that have their lengths. False if
  // that leaves a choice. Bounds count their vertices along an axis that follows all the user's.
  bool place(Stored& label, const Variable& user, bool is_bounds) const {
    std::map<Index, std::vector<std::size_t>> loose;
    std::vector<std::string> attached = label.dimensions;
    for (const std::size_t axis : label.loose_axes) {
      attached[axis].clear();
      if (is_bounds && std::ranges::equal(std::span(label.extents).first(axis), user.extents)) {
        keep_apart(label, axis, user);
      } else {
        loose[label.extents[axis]].push_back(axis);
      }
    }
    for (const auto& [extent, axes] : loose) {
      std::vector<std::string> fitting;
      for (std::size_t k = 0; k < user.extents.size(); ++k) {
        if (user.extents[k] == extent && std::ranges::count(attached, user.dimensions[k]) == 0)
          fitting.push_back(user.dimensions[k]);
      }
      const bool may_count_letters =
          !label.holds.empty() && axes.back() > 0 && axes.back() + 1 == label.extents.size();
      if (!fitting.empty() && (fitting.size() != axes.size() || may_count_letters)) return false;
      for (std::size_t k = 0; k < fitting.size(); ++k) {
        label.dimensions[axes[k]] = fitting[k];
        label.dimension_ids[axes[k]] = dimensions_.at(fitting[k]).id;
      }
      for (std::size_t k = fitting.size(); k < axes.size(); ++k) keep_apart(label, axes[k], user);
    }
    return true;
  }

  // Renames a loose axis that is the label's own, if it would pass for another.
  void keep_apart(Stored& label, std::size_t axis, const Variable& user) const {
    std::string& name = label.dimensions[axis];
    const auto known = dimensions_.find(name);
    if (known == dimensions_.end() ||
        (known->second.extent == label.extents[axis] && !has_namesake_of(label, name) &&
         std::ranges::count(user.dimensions, name) + std::ranges::count(main_.dimensions, name) ==
             0))
      return;
    name =
        fmt::format("{}_{}", Path(label.name).filename().string(), labels::default_dimension(axis));
    label.dimension_ids[axis] = 0;
  }

  // Whether the label's axis could as well be another of the field's that has its length.
  bool is_unplaced(const Stored& label, std::size_t axis) const {
    if (!label.loose_axes.empty()) return unplaced_.contains(label.name);
    const std::string& dimension = label.dimensions[axis];
    return dimension == labels::default_dimension(axis) && dimensions_.contains(dimension) &&
           Path(label.name).filename() != dimension &&
           std::ranges::count(main_.extents, label.extents[axis]) > 1 &&
           label.extents.size() < main_.extents.size();
  }

  // Cell areas are often in a file of their own (CF 2.6.3).
  void declare_external(const std::string& name) {
    TypedAttributes& attributes = result_.field.file_attributes;
    std::vector<std::string> names = labels::words_of(attributes, "external_variables");
    if (std::ranges::count(names, name) > 0) return;
    names.push_back(name);
    attributes["external_variables"] = fmt::format("{}", fmt::join(names, " "));
  }

  // Why a variable can't be a label, or nothing.
  std::string misfit(const Stored& label, const std::string& key) const {
    const std::string name = Path(label.name).filename();
    if (std::ranges::any_of(kept_, [&](const auto& entry) { return entry.second == name; }))
      return "another has the same name";
    const Index most = key == "ancillary_variables" ? kMostAncillaryBytes : kMostLabelBytes;
    if (is_too_large(label, most))
      return fmt::format("it is over {} MiB. Import it as an array of its own", most >> 20);
    for (std::size_t axis = 0; axis < label.dimensions.size(); ++axis) {
      const std::string& dimension = label.dimensions[axis];
      if (is_unplaced(label, axis))
        return "its dimensions have no names to tell which axes it lies along";
      const auto known = dimensions_.find(dimension);
      if (known == dimensions_.end()) continue;
      if (known->second.extent != label.extents[axis])
        return fmt::format("its dimension {} has another length", dimension);
      if (has_namesake_of(label, dimension))
        return fmt::format("its dimension {} is another group's", dimension);
    }
    return {};
  }

  // Reads a label that the attribute `key` names, once. Returns its name, or "" if it is not kept.
  std::string keep(const Stored& stored, const std::string& key, Masking masking) {
    if (const auto known = kept_.find(stored.name); known != kept_.end()) return known->second;
    std::string name = Path(stored.name).filename();
    std::string reason = misfit(stored, key);
    const bool is_long_text =
        !stored.holds.empty() && dynamic::count_of(stored.extents) > kMostTextElements;
    if ((is_long_text || is_too_large(stored, kMostLabelBytes)) && key != "ancillary_variables" &&
        key != "cell_measures")
      large_places_.push_back(stored);
    Text text;
    if (reason.empty() && !stored.holds.empty()) {
      text = read_text(stored, dynamic::whole(stored.extents));
      if (!text.lines) reason = "it holds " + stored.holds;
      if (!text.lines && key != "ancillary_variables") result_.unread[name] = text.dimensions;
    }
    if (!reason.empty()) {
      warnings_.add("the coordinate \"{}\" was not kept, as {}", stored.name, reason);
      return kept_[stored.name] = "";
    }
    Label label =
        text.lines ? text_label(stored, std::move(text)) : read_numbers(stored, key, masking);
    kept_[stored.name] = name;
    add_dimensions(stored);
    follow_references(stored.name, label.variable, masking);
    result_.field.labels.emplace(name, std::move(label));
    result_.paths[name] = stored.name;
    // Its values count the cells of a grid, whose coordinates say where they are (CF 8.2).
    for (const std::string& axis : labels::words_of(stored.attributes, "compress")) read_axis(axis);
    return name;
  }

  void add_digest(const Stored& stored) {
    const std::string name = Path(stored.name).filename();
    std::optional<Digest> digest;
    Label part;
    Stored piece = stored;
    piece.written.reset();
    for (const Region& tile : tiles_of(stored)) {
      piece.extents = tile.extents;
      if (stored.holds.empty()) {
        part = decoded(piece, reader_.read(stored, tile), {.by_limits = false}, readings_);
      } else if (Text text = read_text(stored, tile); text.lines) {
        part = text_label(piece, std::move(text));
      } else {
        result_.unread[name] = text.dimensions;
        return;
      }
      if (!digest)
        digest.emplace(Shape(stored.extents.begin(),
                             stored.extents.begin() + std::ssize(part.variable.extents)));
      digest->add(part, tile.first);
    }
    if (!digest) return;
    result_.unread.erase(name);
    result_.field.file_attributes[std::string(kDigestPrefix) + name] = digest->lines(part.variable);
  }

  Text read_text(const Stored& stored, const Region& region) const {
    const bool is_one_letter_each =
        !stored.dimensions.empty() &&
        std::ranges::count(main_.dimensions, stored.dimensions.back()) > 0;
    Text text = reader_.read_lines(stored, is_one_letter_each, region);
    if (text.lines && !text.is_utf8 &&
        !convert_to_utf8(*text.lines, labels::text_of(stored.attributes, "_Encoding")))
      warnings_.add(
          "the text of \"{}\" was read as Latin-1, as it is not UTF-8, and no _Encoding says what "
          "it is",
          stored.name);
    return text;
  }

  Label read_numbers(const Stored& stored, const std::string& key, Masking& masking) const {
    const Region all = dynamic::whole(stored.extents);
    const Gaps gaps = reader_.gaps(stored, all);
    Values values = reader_.read(stored, all);
    // Many Zarr stores have a fill value of 0 throughout, and an axis that passes through 0.
    if (key.empty()) masking.by_zero = !is_monotonic(values.numbers());
    // A variable that was declared, and never given any value, holds no zeros.
    Readings chosen = readings_;
    if (chosen.fill == Readings::Fill::unknown && !stored.may_omit_zeros &&
        std::ranges::count(gaps, kGap) == dynamic::count_of(all.extents))
      chosen.fill = Readings::Fill::missing;
    Label label = decoded(stored, std::move(values), masking, chosen);
    // A grid mapping's value means nothing.
    if (key == "grid_mapping" || defines_projection(stored)) return label;
    label.values = with_gaps_settled(std::move(label.values), gaps, stored.name, chosen.fill);
    label.variable.type = label.values.type;
    return label;
  }

  const Reader& reader_;
  const Stored& main_;
  Readings readings_;
  Warnings& warnings_;
  std::map<std::string, Dimension> dimensions_;
  std::map<std::string, std::string> kept_;  // The name that each path met so far was given.
  std::vector<Stored> large_places_;         // They say where the values are, but can't be kept.
  std::set<std::string> unplaced_;           // The labels whose shapes don't tell their axes.
  Described result_;
};

}  // namespace

Described read_labels(const Reader& reader, const Stored& main, Variable decoded,
                      const Readings& readings, Warnings& warnings) {
  return LabelReader(reader, main, readings, warnings).read(std::move(decoded));
}

}  // namespace tarn::files
