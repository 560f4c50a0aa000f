// For command-line options that take a size.
#pragma once

#include <CLI/CLI.hpp>

#include "config/cluster.hpp"

namespace tarn::node {

// Turns text such as "4G" into bytes.
inline CLI::Validator as_bytes() {
  const auto convert = [](std::string& text) -> std::string {
    const auto bytes = config::parse_size(text);
    if (bytes.ok()) text = std::to_string(*bytes);
    return bytes.status().message;
  };
  return {convert, ""};
}

}  // namespace tarn::node
