#include "files/labels/variable.hpp"

#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <cstring>

namespace tarn::labels {
namespace {

constexpr std::array kReferences = {"coordinates", "bounds", "climatology", "grid_mapping"};

// A grid_mapping may have the form "mapping: x y".
std::string name_in(const std::string& word) { return std::string(absl::StripSuffix(word, ":")); }

}  // namespace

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
    const T* first = reinterpret_cast<const T*>(bytes.data());
    return std::vector<Number>(first, first + size());
  });
}

std::string text_of(const Attribute& attribute) {
  if (const auto* text = std::get_if<std::string>(&attribute)) return *text;
  const auto& values = std::get<Values>(attribute);
  return with_element_type(values.type, [&]<class T>(T) {
    const T* first = reinterpret_cast<const T*>(values.bytes.data());
    return fmt::format("{}", fmt::join(first, first + values.size(), " "));
  });
}

std::string text_of(const TypedAttributes& attributes, const std::string& name) {
  const auto found = attributes.find(name);
  return found == attributes.end() ? "" : text_of(found->second);
}

std::vector<std::string> words_of(const TypedAttributes& attributes, const std::string& name) {
  return absl::StrSplit(text_of(attributes, name), absl::ByAnyChar(" \t\n"), absl::SkipEmpty());
}

void drop_dangling_references(Field& field) {
  const auto is_dangling = [&](const std::string& word) {
    return !field.labels.contains(name_in(word));
  };
  const auto drop_from = [&](TypedAttributes& attributes) {
    for (const std::string key : kReferences) {
      std::vector<std::string> words = words_of(attributes, key);
      if (std::erase_if(words, is_dangling) == 0) continue;
      attributes[key] = fmt::format("{}", fmt::join(words, " "));
      if (words.empty() || key != "coordinates") attributes.erase(key);
    }
  };
  drop_from(field.variable.attributes);
  for (auto& [name, label] : field.labels) drop_from(label.variable.attributes);
}

std::vector<std::string> references_of(const Variable& variable) {
  std::vector<std::string> names;
  for (const char* key : kReferences)
    std::ranges::transform(words_of(variable.attributes, key), std::back_inserter(names), name_in);
  return names;
}

}  // namespace tarn::labels
