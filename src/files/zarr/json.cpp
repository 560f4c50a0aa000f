#include "files/zarr/json.hpp"

#include <cmath>

namespace tarn::files::zarr {
namespace {

std::string quote_non_finite(std::string_view text) {
  std::string quoted;
  bool in_string = false;
  while (!text.empty()) {
    std::size_t length = in_string && text.front() == '\\' ? 2 : 1;
    const char* quote = "";
    for (const std::string_view word : {"NaN", "Infinity", "-Infinity"}) {
      if (in_string || !text.starts_with(word)) continue;
      length = word.size();
      quote = "\"";
    }
    in_string ^= text.front() == '"';
    quoted.append(quote).append(text.substr(0, length)).append(quote);
    text.remove_prefix(std::min(length, text.size()));
  }
  return quoted;
}

// JSON has no such numbers, so Zarr spells them as text.
Json with_non_finite(const Json& value) {
  constexpr double kInfinity = std::numeric_limits<double>::infinity();
  if (value == "NaN") return std::numeric_limits<double>::quiet_NaN();
  if (value == "Infinity") return kInfinity;
  return value == "-Infinity" ? Json(-kInfinity) : value;
}

Attribute attribute_of(const Json& value) {
  Json items = value.is_array() ? value : Json::array({value});
  for (Json& item : items) item = with_non_finite(item);
  if (items.empty()) return labels::JsonText{value.dump()};
  if (!std::ranges::all_of(items, &Json::is_number)) {
    if (value.is_string()) return value.get<std::string>();
    if (value.is_array() && std::ranges::all_of(value, &Json::is_string))
      return value.get<labels::Strings>();
    return labels::JsonText{value.dump()};
  }
  std::vector<Number> numbers;
  for (const Json& item : items) {
    numbers.push_back(item.is_number_float()      ? item.get<Number>()
                      : item.is_number_unsigned() ? static_cast<Number>(item.get<std::uint64_t>())
                                                  : static_cast<Number>(item.get<std::int64_t>()));
  }
  const auto [least, most] = std::ranges::minmax(numbers);
  const bool are_integers = std::ranges::none_of(items, &Json::is_number_float);
  return Values::of(are_integers && most <= INT64_MAX ? ElementType::int64
                    : are_integers && least >= 0      ? ElementType::uint64
                                                      : ElementType::float64,
                    numbers);
}

Json json_of(ElementType type, Number number) {
  if (std::isnan(number)) return "NaN";
  if (std::isinf(number)) return number > 0 ? "Infinity" : "-Infinity";
  if (is_float(type)) return static_cast<double>(number);
  return number < 0 ? Json(static_cast<std::int64_t>(number))
                    : Json(static_cast<std::uint64_t>(number));
}

}  // namespace

Json read_json(const Store& store, const Path& file) {
  if (!store.contains(file)) return nullptr;
  const Data contents = store.read(file);
  const std::string_view text(reinterpret_cast<const char*>(contents.data()), contents.size());
  try {
    Json json = Json::parse(quote_non_finite(text));
    if (!json.is_object()) fail("{} is not a JSON object", file.string());
    return json;
  } catch (const Json::exception& error) {
    fail("{} is truncated, or is not JSON: {}", file.string(), error.what());
  }
}

std::string text_of(const Json& json) {
  return json.dump(2, ' ', true, Json::error_handler_t::replace) + "\n";
}

void write_json(const Path& file, const Json& json) {
  const std::string text = text_of(json);
  write_file(file, std::as_bytes(std::span(text)));
}

TypedAttributes attributes_of(const Json& object) {
  if (!object.is_null() && !object.is_object()) fail("its attributes are not a JSON object");
  TypedAttributes attributes;
  for (const auto& [name, value] : object.items())
    if (!value.is_null()) attributes[name] = attribute_of(value);
  return attributes;
}

Json json_of(const TypedAttributes& attributes) {
  Json object = Json::object();
  for (const auto& [name, value] : attributes) {
    if (const auto* values = std::get_if<Values>(&value)) {
      Json items = Json::array();
      for (const Number number : values->numbers()) items.push_back(json_of(values->type, number));
      object[name] = items.size() == 1 ? items.front() : items;
    } else if (const auto* strings = std::get_if<labels::Strings>(&value)) {
      object[name] = *strings;
    } else if (const auto* json = std::get_if<labels::JsonText>(&value)) {
      object[name] = Json::parse(json->text, nullptr, false);
    } else {
      object[name] = std::get<std::string>(value);
    }
  }
  return object;
}

std::string short_name_of(ElementType type) {
  return fmt::format("{}{}", name_of(type)[0], size_of(type));
}

std::optional<ElementType> type_named(const std::string& name) {
  for (int code = 0; code <= static_cast<int>(ElementType::float64); ++code) {
    const auto type = static_cast<ElementType>(code);
    if (name == name_of(type) || name == short_name_of(type)) return type;
  }
  return std::nullopt;
}

std::string key_of(const Shape& position, const std::string& separator, bool has_prefix) {
  if (position.empty()) return has_prefix ? "c" : "0";
  return fmt::format("{}{}", has_prefix ? "c" + separator : "", fmt::join(position, separator));
}

}  // namespace tarn::files::zarr
