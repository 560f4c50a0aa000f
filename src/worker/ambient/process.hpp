// What the C library keeps for a whole process: its time zone, locale and environment.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/status.hpp"
#include "base/wire.hpp"

namespace tarn::ambient {

struct ProcessState {
  // The zone's file itself, since a node may lack it. Or else a rule, such as "JST-9".
  std::string zone;
  std::vector<std::pair<int, std::string>> locales;  // By category, unless "C".
  std::string cpp_locale;                            // Likewise.
  // Hashes of the names of the environment's variables. Their values may be secret, and stay here.
  std::vector<std::uint32_t> variables;
  TARN_FIELDS(zone, locales, cpp_locale, variables)

  bool operator==(const ProcessState&) const = default;
};

ProcessState capture_process_state();

// In a worker, from any thread: takes on the time zone and the locale. The message is for the user.
Status adopt(const ProcessState& state);
// Of the state that was adopted last.
bool caller_has_variable(std::string_view name);
// A body may keep files of its own in its worker's $TMPDIR.
bool is_in_workers_folder(std::string_view path);

}  // namespace tarn::ambient
