// The options --memory and --disk, which take a size such as 4G.
#pragma once

#include <CLI/CLI.hpp>

#include "net/config/node_limits.hpp"

namespace tarn::node {

template <class Number>
CLI::Option* add_size_option(CLI::App& command, const char* name, Number& bytes, const char* help) {
  const std::string resource = std::string(name).substr(2);
  const auto convert = [resource](std::string& text) -> std::string {
    const auto parsed = config::parse_node_limit(resource, text);
    if (parsed.ok()) text = std::to_string(*parsed);
    return parsed.status().message;
  };
  return command.add_option(name, bytes, help)->type_name("SIZE")->transform({convert, ""});
}

}  // namespace tarn::node
