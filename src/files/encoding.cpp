#include "files/encoding.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <netcdf.h>

namespace tarn::files {
namespace {

constexpr std::array kEncodingAttributes = {"scale_factor", "add_offset", "missing_value",
                                            "valid_min",    "valid_max",  "valid_range"};

// Some files give numbers as text, which has no type: whole ones are taken as integers.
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

std::optional<Number> packing_number(const Variable& variable, const char* name) {
  const std::optional<Values> values = values_of(variable, name);
  if (!values) return std::nullopt;
  if (values->size() != 1 || !std::isfinite(values->numbers().front()))
    fail("the {} of \"{}\" is not one finite number", name, variable.name);
  return values->numbers().front();
}

Range range_of(ElementType type) {
  return with_element_type(type, []<class T>(T) {
    return Range{std::numeric_limits<T>::lowest(), std::numeric_limits<T>::max()};
  });
}

// The valid limits as they are written, each as one number of its own type.
struct Limits {
  std::optional<Values> least;
  std::optional<Values> most;

  explicit Limits(const Variable& variable) {
    for (const std::string_view name : {"valid_min", "valid_max", "valid_range"}) {
      const std::optional<Values> given = values_of(variable, name.data());
      if (!given) continue;
      if (given->size() != (name == "valid_range" ? 2 : 1))
        fail("the {} of \"{}\" has {} numbers", name, variable.name, given->size());
      if (name != "valid_max") least = Values::of(given->type, {given->numbers().front()});
      if (name != "valid_min") most = Values::of(given->type, {given->numbers().back()});
    }
  }

  Range range() const {
    Range range;
    if (least) range.least = least->numbers().front();
    if (most) range.most = most->numbers().front();
    return range;
  }
  bool are_floats() const {
    return (least && is_float(least->type)) || (most && is_float(most->type));
  }
  template <class Test>
  bool all(Test test) const {
    return (!least || test(range().least)) && (!most || test(range().most));
  }
};

ElementType stored_type_of(const Variable& variable, const Limits& limits, bool is_packed) {
  if (is_float(variable.type)) return variable.type;
  const auto as_signed = static_cast<ElementType>(static_cast<int>(variable.type) / 2 * 2);
  const auto as_unsigned = static_cast<ElementType>(static_cast<int>(as_signed) + 1);
  const std::string flag = absl::AsciiStrToLower(
      absl::StripAsciiWhitespace(labels::text_of(variable.attributes, "_Unsigned")));
  if (flag == "true") return as_unsigned;
  if (flag == "false") return as_signed;
  if (!flag.empty())
    fail(R"(the _Unsigned of "{}" is "{}", not "true" or "false")", variable.name, flag);
  // The older way to say it: limits that only the unsigned type can reach.
  const bool needs_unsigned =
      limits.most && (limits.least || size_of(variable.type) == 1) &&
      !(is_packed && limits.are_floats()) && limits.range().most > range_of(as_signed).most &&
      limits.all([&](Number limit) { return holds_exactly(as_unsigned, limit); });
  return needs_unsigned ? as_unsigned : variable.type;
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

void read_missing(const Variable& variable, Encoding& encoding) {
  std::vector<Number>& missing = encoding.missing;
  if (is_float(variable.type) && !variable.attributes.contains("_FillValue"))
    missing.push_back(NC_FILL_DOUBLE);
  for (const char* name : {"_FillValue", "missing_value"}) {
    const Values given = values_of(variable, name).value_or(Values{});
    for (Number number : encoding.as_stored(given, variable.type)) {
      // One that no stored integer equals may be given as it reads once unpacked.
      if (encoding.is_packed() && !holds_exactly(encoding.stored_type, number)) {
        const Number steps = (number - encoding.offset.value_or(0)) / encoding.scale.value_or(1);
        if (std::abs(steps - std::round(steps)) < 0.01L) number = std::round(steps);
      }
      if (!std::isnan(number) && holds_exactly(encoding.stored_type, number))
        missing.push_back(number);
    }
  }
}

// The conventions give limits as stored, but many files give packed integers float limits on the
// unpacked values. The reading that can't be meant is ruled out.
void read_ranges(const Variable& variable, const Limits& limits, Readings::Limits chosen,
                 Encoding& encoding) {
  Range stored;
  if (limits.least)
    stored.least = std::ranges::min(encoding.as_stored(*limits.least, variable.type));
  if (limits.most) stored.most = std::ranges::max(encoding.as_stored(*limits.most, variable.type));
  if (stored.least > stored.most)
    fail("the valid range of \"{}\" is empty, so every value would be missing", variable.name);
  if (!encoding.is_packed() || is_float(variable.type) || !limits.are_floats()) {
    encoding.stored_range = stored;
    return;
  }
  // A value at the limit may have moved past it by half a step when it was packed.
  const Number step = std::abs(encoding.scale.value_or(1));
  const Range unpacked{limits.range().least - step / 2, limits.range().most + step / 2};
  const auto unpack = [&](Number number) {
    return number * encoding.scale.value_or(1) + encoding.offset.value_or(0);
  };
  const Range all = range_of(encoding.stored_type);
  const auto [low, high] = std::minmax({unpack(all.least), unpack(all.most)});
  const Range reach{low - step, high + step};
  const bool can_be_stored = limits.all([&](Number limit) {
    return holds_exactly(encoding.stored_type, limit);
  }) && !limits.all([&](Number limit) { return !reach.excludes(limit); });
  const bool can_be_unpacked = unpacked.least <= reach.most && unpacked.most >= reach.least;
  if (!can_be_stored && !can_be_unpacked)
    fail("the valid range of \"{}\" holds no value that its packing can", variable.name);
  const bool can_be_either = can_be_stored && can_be_unpacked;
  if (can_be_either ? chosen != Readings::Limits::unpacked : can_be_stored)
    encoding.stored_range = stored;
  if (can_be_either ? chosen != Readings::Limits::stored : can_be_unpacked)
    encoding.unpacked_range = unpacked;
  encoding.range_is_ambiguous = can_be_either && chosen == Readings::Limits::unknown;
}

void read_default_fill(const Stored& variable, Readings::Fill chosen, Encoding& encoding) {
  if (!variable.default_fill) return;
  const Number fill = encoding.as_stored(variable.default_fill->value, variable.type).front();
  if (std::ranges::count(encoding.missing, fill) > 0 ||
      (encoding.stored_range.excludes(fill) && !encoding.range_is_ambiguous))
    return;
  if (chosen == Readings::Fill::unknown && variable.default_fill->means_missing) {
    // Read with the other sign it lies amid the data, and no other reader masks it.
    if (encoding.stored_type != variable.type) return;
    // Packed values have no other way to be missing, unless an attribute gives one.
    if (encoding.is_packed() && encoding.missing.empty() && !encoding.stored_range.is_bounded() &&
        !encoding.unpacked_range.is_bounded())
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

Encoding encoding_of(const Stored& variable, const Readings& readings) {
  Encoding encoding{.scale = packing_number(variable, "scale_factor"),
                    .offset = packing_number(variable, "add_offset")};
  const Limits limits(variable);
  encoding.stored_type = stored_type_of(variable, limits, encoding.is_packed());
  read_missing(variable, encoding);
  read_ranges(variable, limits, readings.limits, encoding);
  read_default_fill(variable, readings.fill, encoding);
  const Range all = range_of(encoding.stored_type);
  const bool needs_floats = encoding.is_packed() || !encoding.missing.empty() ||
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

}  // namespace tarn::files
