// Parses a command line so that each word means what it says.
#pragma once

#include <CLI/CLI.hpp>
#include <span>

namespace tarn::node {

// For an option whose empty value, as from an unset shell variable, would stand for something else.
inline std::string refuse_empty(const std::string& word) {
  return word.empty() ? "it can't be empty" : "";
}

inline void take_literally(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    option->transform([](std::string word) {
      std::erase(word, '\0');
      return word;
    });
    if (option->check_lname("dir") || option->check_lname("cluster")) option->check(refuse_empty);
  }
  for (CLI::App* inner : command.get_subcommands({})) take_literally(*inner);
}

// CLI11 reads an argument in square brackets as a list, and gives others such as "++" meanings of
// its own. A byte that no argument can have is added to those, and taken off each option's values.
inline void parse_literally(CLI::App& app, std::span<char*> arguments) {
  take_literally(app);
  std::vector<std::string> words(arguments.rbegin(), arguments.rend());  // As CLI11 takes them.
  for (std::string& word : words)
    if (word.starts_with('[') || word == "++" || word == "%%" || word == "{}") word += '\0';
  app.parse(std::move(words));
}

}  // namespace tarn::node
