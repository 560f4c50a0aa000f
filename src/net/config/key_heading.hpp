// How a node knows a key file under any name.
#pragma once

#include <string_view>

namespace tarn::config {

inline constexpr std::string_view kKeyHeading = "# A key to a Tarn cluster. Keep it private.";

// A tool that rewrites the file may have dropped its comment.
inline bool looks_like_key(std::string_view start) {
  const auto has = [start](std::string_view part) {
    return start.find(part) != std::string_view::npos;
  };
  return start.starts_with(kKeyHeading) ||
         (has("secret = \"") && (has("kind = \"node\"") || has("kind = \"client\"")));
}

}  // namespace tarn::config
