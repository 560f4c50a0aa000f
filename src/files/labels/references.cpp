#include "files/labels/references.hpp"

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <algorithm>

namespace tarn::labels {
namespace {

// Coordinates come first, as a variable may be named twice and is read for its first use.
constexpr std::array kKeys = {"coordinates",        "bounds",        "climatology",
                              "grid_mapping",       "formula_terms", "cell_measures",
                              "ancillary_variables"};

// "term: name name", or names alone. In a grid_mapping the term is a variable too.
struct Clause {
  std::string term;
  std::vector<std::string> names;
};

std::vector<Clause> clauses_of(const TypedAttributes& attributes, const std::string& key) {
  const bool has_terms = key == "grid_mapping" || key == "formula_terms" || key == "cell_measures";
  std::string text = text_of(attributes, key);
  if (has_terms) text = absl::StrReplaceAll(text, {{":", ": "}});
  std::vector<Clause> clauses;
  for (const absl::string_view part :
       absl::StrSplit(text, absl::ByAnyChar(" ,\t\r\n"), absl::SkipEmpty())) {
    const std::string word(part);
    if (has_terms && word.ends_with(':')) {
      clauses.push_back({word.substr(0, word.size() - 1)});
    } else if (clauses.empty() || clauses.back().term.empty()) {
      clauses.push_back({"", {word}});
    } else {
      clauses.back().names.push_back(word);
    }
  }
  return clauses;
}

}  // namespace

bool is_reference(const std::string& attribute) { return std::ranges::count(kKeys, attribute) > 0; }

std::vector<std::string> references_in(const TypedAttributes& attributes, const std::string& key) {
  std::vector<std::string> names;
  for (const Clause& clause : clauses_of(attributes, key)) {
    if (key == "grid_mapping" && !clause.term.empty()) names.push_back(clause.term);
    names.insert(names.end(), clause.names.begin(), clause.names.end());
  }
  return names;
}

void rename_references(TypedAttributes& attributes, const Renaming& renamed) {
  for (const std::string key : kKeys) {
    std::vector<std::string> kept;
    bool is_whole = true;
    for (auto& [term, names] : clauses_of(attributes, key)) {
      const bool has_term = !term.empty();
      if (has_term && key == "grid_mapping") term = renamed(key, term);
      for (std::string& name : names) name = renamed(key, name);
      if (std::ranges::count(names, "") > 0 || (has_term && term.empty())) {
        is_whole = false;
      } else {
        kept.push_back(fmt::format("{}{}{}", term, has_term ? ": " : "", fmt::join(names, " ")));
      }
    }
    if (kept.empty() || (!is_whole && key == "formula_terms")) {
      attributes.erase(key);
    } else {
      attributes[key] = fmt::format("{}", fmt::join(kept, " "));
    }
  }
}

void drop_dangling_references(Field& field) {
  const std::vector<std::string> external = words_of(field.file_attributes, "external_variables");
  const auto if_present = [&](const std::string& key, const std::string& name) {
    const bool is_present = field.labels.contains(name) ||
                            (key == "cell_measures" && std::ranges::count(external, name) > 0);
    return is_present ? name : "";
  };
  rename_references(field.variable.attributes, if_present);
  for (auto& [name, label] : field.labels) rename_references(label.variable.attributes, if_present);
}

}  // namespace tarn::labels
