// Command-line options that take a size, such as 4G.
#pragma once

#include <CLI/CLI.hpp>

#include "net/config/cluster.hpp"

namespace tarn::node {

template <class Number>
CLI::Option* add_size_option(CLI::App& command, const char* name, Number& bytes, const char* help) {
  const auto convert = [](std::string& text) -> std::string {
    const auto parsed = config::parse_size(text);
    if (parsed.ok()) text = std::to_string(*parsed);
    return parsed.status().message;
  };
  return command.add_option(name, bytes, help)->type_name("SIZE")->transform({convert, ""});
}

}  // namespace tarn::node
