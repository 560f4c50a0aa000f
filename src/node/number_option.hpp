// Command-line options that take a whole number, such as a node's id.
#pragma once

#include <absl/strings/numbers.h>

#include <CLI/CLI.hpp>

namespace tarn::node {

// By itself, CLI11 takes an empty word for 0 and 010 for 8.
template <class Number>
CLI::Option* add_number_option(CLI::App& command, const char* name, Number& number,
                               const char* help = "") {
  const auto convert = [](std::string& text) -> std::string {
    std::uint32_t parsed = 0;
    if (!absl::SimpleAtoi(text, &parsed)) return '"' + text + "\" is not a whole number in range";
    text = std::to_string(parsed);
    return {};
  };
  return command.add_option(name, number, help)->transform({convert, ""});
}

}  // namespace tarn::node
