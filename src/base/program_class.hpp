// Which programs go first on a shared cluster.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>

namespace tarn {

// From the lowest. The numbers are stored.
enum class ProgramClass : std::uint8_t { kBackground, kNormal, kReserved };

inline constexpr std::array<std::string_view, 3> kClassNames{"background", "normal", "reserved"};

inline std::string_view class_name(ProgramClass value) {
  const auto position = static_cast<std::size_t>(value);
  return position < kClassNames.size() ? kClassNames[position] : "unknown";
}

inline std::optional<ProgramClass> class_named(std::string_view name) {
  for (std::size_t position = 0; position < kClassNames.size(); ++position)
    if (kClassNames[position] == name) return static_cast<ProgramClass>(position);
  return std::nullopt;
}

}  // namespace tarn
