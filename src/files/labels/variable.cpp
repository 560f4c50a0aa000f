#include "files/labels/variable.hpp"

#include <absl/strings/str_split.h>

#include <cstring>

namespace tarn::labels {

Values Values::of(ElementType type, const std::vector<Number>& numbers) {
  Values values = zeros(type, std::ssize(numbers));
  with_element_type(type, [&]<class T>(T) {
    std::ranges::transform(numbers, reinterpret_cast<T*>(values.bytes.data()),
                           [](Number number) { return static_cast<T>(number); });
  });
  return values;
}

std::vector<Number> Values::numbers() const {
  return with_element_type(type, [&]<class T>(T) {
    return std::vector<Number>(elements<T>().begin(), elements<T>().end());
  });
}

std::string text_of(const Attribute& attribute) {
  if (const auto* text = std::get_if<std::string>(&attribute)) return *text;
  if (const auto* json = std::get_if<JsonText>(&attribute)) return json->text;
  if (const auto* lines = std::get_if<Strings>(&attribute))
    return fmt::format("{}", fmt::join(*lines, "\n"));
  const auto& values = std::get<Values>(attribute);
  return with_element_type(values.type, [&]<class T>(T) {
    return fmt::format("{}", fmt::join(values.elements<T>(), " "));
  });
}

std::string text_of(const TypedAttributes& attributes, const std::string& name) {
  const auto found = attributes.find(name);
  return found == attributes.end() ? "" : text_of(found->second);
}

std::vector<std::string> words_of(const TypedAttributes& attributes, const std::string& name) {
  return absl::StrSplit(text_of(attributes, name), absl::ByAnyChar(" ,\t\r\n"), absl::SkipEmpty());
}

}  // namespace tarn::labels
