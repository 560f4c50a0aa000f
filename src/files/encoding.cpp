#include "files/encoding.hpp"

#include <absl/strings/numbers.h>
#include <netcdf.h>

#include "files/limits.hpp"

namespace tarn::files {
namespace {

constexpr std::array kEncodingAttributes = {"scale_factor", "add_offset", "missing_value",
                                            "valid_min",    "valid_max",  "valid_range"};

std::optional<Number> one_number(const Variable& variable, const char* name) {
  const std::optional<Values> values = values_of(variable, name);
  if (!values) return std::nullopt;
  if (values->size() != 1 || !std::isfinite(values->numbers().front()))
    fail("the {} of \"{}\" is not one finite number", name, variable.name);
  return values->numbers().front();
}

// Float32 only where it holds every stored value, and the packing is in float32 too.
ElementType float_type_for(const Variable& variable) {
  const std::optional<Values> scale = values_of(variable, "scale_factor");
  const std::optional<Values> offset = values_of(variable, "add_offset");
  const auto is_single = [](const std::optional<Values>& values) {
    return values && values->type == ElementType::float32;
  };
  const bool is_narrow = size_of(variable.type) <= 2 || variable.type == ElementType::float32;
  const bool packed_narrowly =
      (!scale && !offset) || (is_single(scale) && (!offset || is_single(offset)));
  return is_narrow && packed_narrowly ? ElementType::float32 : ElementType::float64;
}

void read_missing(const Stored& variable, Readings::Fill chosen, Encoding& encoding) {
  std::vector<Number>& missing = encoding.missing;
  const bool is_data = chosen == Readings::Fill::data;
  // zarr.zeros and zarr.ones give these fill values. Only among integers is 0 a usual mark.
  std::optional<Number> doubted;
  if (variable.has_implied_fill && chosen == Readings::Fill::unknown)
    doubted = one_number(variable, "_FillValue");
  if (doubted == 0 && !is_float(variable.type)) doubted.reset();
  if (is_float(variable.type) && !variable.attributes.contains("_FillValue") && !is_data)
    missing.push_back(NC_FILL_DOUBLE);
  if (variable.has_missing_times) missing.push_back(kNotATime);
  for (const char* name : {"_FillValue", "missing_value"}) {
    if (((is_data && variable.has_implied_fill) || doubted) &&
        name == std::string_view("_FillValue"))
      continue;
    const Values given = values_of(variable, name).value_or(Values{});
    for (const Number mark : encoding.as_stored(given, variable.type)) {
      Number number = mark;
      // One that no stored integer equals may be given as it reads once unpacked.
      if (encoding.is_packed() && !holds_exactly(encoding.stored_type, number)) {
        const Number steps = (number - encoding.offset.value_or(0)) / encoding.scale.value_or(1);
        if (std::abs(steps - std::round(steps)) < 0.01L) number = std::round(steps);
      }
      if (!std::isnan(number) && holds_exactly(encoding.stored_type, number)) {
        missing.push_back(number);
      } else if (!is_float(given.type) && size_of(given.type) == size_of(variable.type) &&
                 !is_float(variable.type)) {
        // It has the other sign, so cells may have been marked with its bits.
        const Number twin =
            Values{encoding.stored_type, Values::of(given.type, {mark}).bytes}.numbers().front();
        if (chosen == Readings::Fill::missing) missing.push_back(twin);
        if (chosen == Readings::Fill::unknown) doubted = twin;
      }
    }
  }
  if (doubted && std::ranges::count(missing, *doubted) == 0 &&
      !encoding.stored_range.excludes(*doubted))
    encoding.ambiguous_fill = doubted;
}

void read_default_fill(const Stored& variable, Readings::Fill chosen, Encoding& encoding) {
  if (!variable.default_fill) return;
  const Number fill = encoding.as_stored(variable.default_fill->value, variable.type).front();
  const bool is_out_of_range =
      encoding.stored_range.excludes(fill) && (encoding.ranges == Encoding::Ranges::settled ||
                                               encoding.ranges == Encoding::Ranges::likely_stored);
  if (std::ranges::count(encoding.missing, fill) > 0 || is_out_of_range) return;
  if (chosen == Readings::Fill::unknown) {
    if (variable.default_fill->means == DefaultFill::Means::data) return;
    // Packed values have no other way to be missing, unless an attribute gives one. But read with
    // the other sign, the fill lies amid the data.
    if (variable.default_fill->means == DefaultFill::Means::missing && encoding.is_packed() &&
        encoding.stored_type == variable.type && encoding.missing.empty() &&
        !encoding.stored_range.is_bounded() && !encoding.unpacked_range.is_bounded())
      chosen = Readings::Fill::missing;
  }
  if (chosen == Readings::Fill::missing) encoding.missing.push_back(fill);
  if (chosen == Readings::Fill::unknown) encoding.ambiguous_fill = fill;
}

}  // namespace

std::vector<Number> Encoding::as_stored(const Values& values, ElementType declared_type) const {
  std::vector<Number> numbers;
  for (Number number : values.numbers()) {
    // Many files give a float32's missing value, such as 1e20, as a double, or the reverse.
    if (stored_type == ElementType::float32) number = static_cast<float>(number);
    if (double as_written = 0;
        stored_type == ElementType::float64 && values.type == ElementType::float32 &&
        absl::SimpleAtod(fmt::to_string(static_cast<float>(number)), &as_written))
      numbers.push_back(as_written);
    if (stored_type != declared_type && holds_exactly(declared_type, number))
      number = Values{stored_type, Values::of(declared_type, {number}).bytes}.numbers().front();
    numbers.push_back(number);
  }
  return numbers;
}

std::optional<Values> values_of(const Variable& variable, const char* name) {
  const auto found = variable.attributes.find(name);
  if (found == variable.attributes.end()) return std::nullopt;
  if (const auto* values = std::get_if<Values>(&found->second)) return *values;
  const std::string text = labels::text_of(found->second);
  // Only a range is surely a list: elsewhere "1,5" may have a decimal comma.
  if (name != std::string_view("valid_range") && text.find(',') != std::string::npos)
    fail(R"(the {} of "{}" is "{}", which is not a number)", name, variable.name, text);
  std::vector<Number> numbers;
  bool are_integers = true;
  for (const std::string& word : labels::words_of(variable.attributes, name)) {
    double number = 0;
    std::int64_t integer = 0;
    if (!absl::SimpleAtod(word, &number))
      fail(R"(the {} of "{}" is "{}", which is not a number)", name, variable.name, word);
    const bool is_integer = absl::SimpleAtoi(word, &integer);
    numbers.push_back(is_integer ? static_cast<Number>(integer) : number);
    are_integers &= is_integer;
  }
  return Values::of(are_integers ? ElementType::int64 : ElementType::float64, numbers);
}

Encoding encoding_of(const Stored& variable, const Readings& readings) {
  Encoding encoding{.scale = one_number(variable, "scale_factor"),
                    .offset = one_number(variable, "add_offset")};
  read_limits(variable, readings.limits, encoding);
  read_missing(variable, readings.fill, encoding);
  read_default_fill(variable, readings.fill, encoding);
  const Range all = range_of(encoding.stored_type);
  const bool needs_floats = encoding.is_packed() || !encoding.missing.empty() || variable.written ||
                            variable.has_missing_gaps ||
                            encoding.stored_range.excludes(all.least) ||
                            encoding.stored_range.excludes(all.most);
  encoding.type = needs_floats ? float_type_for(variable) : encoding.stored_type;
  return encoding;
}

TypedAttributes without_encoding(TypedAttributes attributes) {
  std::erase_if(attributes, [](const auto& entry) {
    return entry.first.starts_with('_') || std::ranges::count(kEncodingAttributes, entry.first) > 0;
  });
  return attributes;
}

void check_can_be_set(const std::string& attribute) {
  if (without_encoding({{attribute, ""}}).empty())
    fail("{} tells how a file stores values, so it can't be set", attribute);
}

bool holds_exactly(ElementType type, Number number) {
  return with_element_type(type, [&]<class T>(T) { return can_hold<T>(number); });
}

Range range_of(ElementType type) {
  return with_element_type(type, []<class T>(T) {
    return Range{std::numeric_limits<T>::lowest(), std::numeric_limits<T>::max()};
  });
}

bool are_equal(const Values& a, const Values& b) {
  const auto same = [](Number x, Number y) { return x == y || (std::isnan(x) && std::isnan(y)); };
  return (a.type == b.type && a.bytes == b.bytes) ||
         std::ranges::equal(a.numbers(), b.numbers(), same);
}

}  // namespace tarn::files
