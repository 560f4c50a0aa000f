#pragma once

#include <string_view>

namespace tarn::backup {

// Every file of a backup starts with this. A node lends no such file to a worker.
inline constexpr std::string_view kHeading = "# Tarn backup\n";

}  // namespace tarn::backup
