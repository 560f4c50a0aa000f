// TARN_WAIT, which says how long programs, backups and restores wait out an outage.
#pragma once

#include <absl/strings/numbers.h>

#include <chrono>

#include "base/status.hpp"

namespace tarn {

inline Result<std::chrono::seconds> parse_wait_setting(std::string_view text) {
  constexpr int kMostSeconds = 1'000'000'000;
  int seconds = 0;
  if (!absl::SimpleAtoi(std::string(text), &seconds) || seconds < 1 || seconds > kMostSeconds)
    return fault(
        Code::kInvalid,
        "TARN_WAIT is \"{}\", but must be a whole number of seconds from 1 to {}, such as 600",
        text, kMostSeconds);
  return std::chrono::seconds(seconds);
}

}  // namespace tarn
