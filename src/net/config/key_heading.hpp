// The first line of every key file, by which a node knows one under any name.
#pragma once

#include <string_view>

namespace tarn::config {

inline constexpr std::string_view kKeyHeading = "# A key to a Tarn cluster. Keep it private.";

}  // namespace tarn::config
