#include "files/decoder.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <cmath>

namespace tarn::files {
namespace {

// What netcdf-c puts where nothing was written, unless the variable has a _FillValue.
constexpr Number kDefaultFloatFill = 9.9692099683868690e+36;

constexpr std::array kEncodingAttributes = {"scale_factor", "add_offset", "missing_value",
                                            "valid_min",    "valid_max",  "valid_range"};

// Some files give numbers as text.
std::optional<Values> values_of(const Variable& variable, const char* name) {
  const auto found = variable.attributes.find(name);
  if (found == variable.attributes.end()) return std::nullopt;
  if (const auto* values = std::get_if<Values>(&found->second)) return *values;
  std::vector<Number> numbers;
  for (const std::string& word : labels::words_of(variable.attributes, name)) {
    double number = 0;
    if (!absl::SimpleAtod(word, &number))
      fail(R"(the {} of "{}" is "{}", which is not a number)", name, variable.name, word);
    numbers.push_back(number);
  }
  return Values::of(ElementType::float64, numbers);
}

std::optional<Number> packing_number(const Variable& variable, const char* name) {
  const std::optional<Values> values = values_of(variable, name);
  if (!values) return std::nullopt;
  if (values->size() != 1 || !std::isfinite(values->numbers().front()))
    fail("the {} of \"{}\" is not one finite number", name, variable.name);
  return values->numbers().front();
}

ElementType stored_type_of(const Variable& variable) {
  const std::string flag = absl::AsciiStrToLower(labels::text_of(variable.attributes, "_Unsigned"));
  if (is_float(variable.type) || (flag != "true" && flag != "false")) return variable.type;
  const int as_signed = static_cast<int>(variable.type) / 2 * 2;
  return static_cast<ElementType>(as_signed + (flag == "true" ? 1 : 0));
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

template <class T>
bool can_hold(Number number) {
  if constexpr (std::is_floating_point_v<T>) {
    return std::isnan(number) || static_cast<T>(number) == number;
  } else {
    return number >= std::numeric_limits<T>::lowest() && number <= std::numeric_limits<T>::max() &&
           std::trunc(number) == number;
  }
}

template <class T>
std::span<const T> span_of(const Values& values) {
  return {reinterpret_cast<const T*>(values.bytes.data()), values.size()};
}

[[noreturn]] void inexact(Number number, ElementType type) {
  fail(
      "it holds {:.21}, but must become {}, which would round that. Rewrite the variable as "
      "floats, or without missing values",
      number, name_of(type));
}

}  // namespace

bool holds_exactly(ElementType type, Number number) {
  return with_element_type(type, [&]<class T>(T) { return can_hold<T>(number); });
}

Decoder::Decoder(const Variable& variable, bool masked)
    : stored_type_(stored_type_of(variable)),
      type_(stored_type_),
      scale_(packing_number(variable, "scale_factor")),
      offset_(packing_number(variable, "add_offset")) {
  if (masked) {
    read_missing(variable);
    read_ranges(variable);
  }
  const bool has_range = with_element_type(stored_type_, [&]<class T>(T) {
    return stored_range_.least > std::numeric_limits<T>::lowest() ||
           stored_range_.most < std::numeric_limits<T>::max();
  });
  if (scale_ || offset_ || !missing_.empty() || has_range) type_ = float_type_for(variable);
}

// An attribute's numbers, as the stored values that they stand for.
std::vector<Number> Decoder::as_stored(const Variable& variable, const char* attribute) const {
  std::vector<Number> numbers = values_of(variable, attribute).value_or(Values{}).numbers();
  for (Number& number : numbers) {
    // Many files give a float32's missing value, such as 1e20, as a double.
    if (stored_type_ == ElementType::float32) number = static_cast<float>(number);
    if (stored_type_ != variable.type && holds_exactly(variable.type, number))
      number = Values{stored_type_, Values::of(variable.type, {number}).bytes}.numbers().front();
  }
  return numbers;
}

void Decoder::read_missing(const Variable& variable) {
  missing_ = as_stored(variable, "_FillValue");
  if (missing_.empty() && is_float(stored_type_)) missing_ = {kDefaultFloatFill};
  std::ranges::copy(as_stored(variable, "missing_value"), std::back_inserter(missing_));
  std::erase_if(missing_, [&](Number number) {
    return std::isnan(number) || !holds_exactly(stored_type_, number);
  });
}

void Decoder::read_ranges(const Variable& variable) {
  for (const std::string_view name : {"valid_min", "valid_max", "valid_range"}) {
    const std::optional<Values> given = values_of(variable, name.data());
    if (!given) continue;
    if (given->size() != (name == "valid_range" ? 2 : 1))
      fail("the {} of \"{}\" has {} numbers", name, variable.name, given->size());
    // The conventions give limits as stored, but a float limit on packed integers can't mean that.
    const bool is_unpacked =
        (scale_ || offset_) && !is_float(stored_type_) && is_float(given->type);
    const std::vector<Number> limits =
        is_unpacked ? given->numbers() : as_stored(variable, name.data());
    Range& range = is_unpacked ? unpacked_range_ : stored_range_;
    if (name != "valid_max") range.least = limits.front();
    if (name != "valid_min") range.most = limits.back();
    if (range.least > range.most)
      fail("the valid range of \"{}\" is empty, so every value would be missing", variable.name);
  }
}

template <class Stored, class Decoded>
void Decoder::convert(std::span<const Stored> stored, Decoded* decoded) const {
  constexpr Decoded kNan = std::numeric_limits<Decoded>::quiet_NaN();
  const std::size_t count = stored.size();
  std::ranges::transform(stored, decoded, [](Stored value) { return static_cast<Decoded>(value); });
  // Two roundings, in the decoded type, as in xarray.
  if (const auto scale = static_cast<Decoded>(scale_.value_or(1)); scale_)
    for (std::size_t k = 0; k < count; ++k) decoded[k] *= scale;
  if (const auto offset = static_cast<Decoded>(offset_.value_or(0)); offset_)
    for (std::size_t k = 0; k < count; ++k) decoded[k] += offset;

  for (const Number number : missing_) {
    const auto missing = static_cast<Stored>(number);
    for (std::size_t k = 0; k < count; ++k) decoded[k] = stored[k] == missing ? kNan : decoded[k];
  }
  const auto mask_outside = [&](const Range& range, const auto* values) {
    if (std::isinf(range.least) && std::isinf(range.most)) return;
    for (std::size_t k = 0; k < count; ++k)
      if (values[k] < range.least || values[k] > range.most) decoded[k] = kNan;
  };
  mask_outside(stored_range_, stored.data());
  // A value at the limit may have moved past it by half a step when it was packed.
  const Number slack = std::abs(scale_.value_or(1)) / 2;
  mask_outside({unpacked_range_.least - slack, unpacked_range_.most + slack}, decoded);

  if (std::is_integral_v<Stored> && sizeof(Stored) == 8 && !scale_ && !offset_) {
    for (std::size_t k = 0; k < count; ++k)
      if (!std::isnan(decoded[k]) && !can_hold<Decoded>(stored[k])) inexact(stored[k], type_);
  }
}

Values Decoder::decode(Values stored) const {
  stored.type = stored_type_;
  if (!is_float(type_)) return stored;
  Values decoded = Values::zeros(type_, static_cast<Index>(stored.size()));
  with_element_type(stored_type_, [&]<class T>(T) {
    if (type_ == ElementType::float32) {
      convert(span_of<T>(stored), reinterpret_cast<float*>(decoded.bytes.data()));
    } else {
      convert(span_of<T>(stored), reinterpret_cast<double*>(decoded.bytes.data()));
    }
  });
  return decoded;
}

TypedAttributes without_encoding(TypedAttributes attributes) {
  std::erase_if(attributes, [](const auto& entry) {
    return entry.first.starts_with('_') || std::ranges::count(kEncodingAttributes, entry.first) > 0;
  });
  return attributes;
}

Values converted(Values values, ElementType type) {
  if (values.type == type) return values;
  Values result = Values::zeros(type, static_cast<Index>(values.size()));
  with_element_type(values.type, [&]<class From>(From) {
    with_element_type(type, [&]<class To>(To) {
      std::ranges::transform(span_of<From>(values), reinterpret_cast<To*>(result.bytes.data()),
                             [&](From value) {
                               if (!can_hold<To>(value)) inexact(value, type);
                               return static_cast<To>(value);
                             });
    });
  });
  return result;
}

}  // namespace tarn::files
