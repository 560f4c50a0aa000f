#include "cli/backup/progress.hpp"

#include <unistd.h>

namespace tarn::cli {

ProgressReport::~ProgressReport() {
  if (must_erase_) std::fputs("\r\033[K", stderr);
}

void ProgressReport::show(const backup::Progress& progress, Time now) {
  if (label_.empty()) return;
  const Duration spent = now - began_;
  const std::string line =
      fmt::format("{}: {}%, {} s{}", label_, static_cast<int>(progress.fraction * 100),
                  spent / std::chrono::seconds(1),
                  progress.gives_way ? ", giving way to a reserved program" : "");
  if (::isatty(STDERR_FILENO) != 0) {
    must_erase_ = true;
    fmt::print(stderr, "\r{}\033[K", line);
  } else if (spent >= next_line_after_) {
    next_line_after_ = spent + std::min<Duration>(spent, std::chrono::minutes(1));
    fmt::print("{}\n", line);
    std::fflush(stdout);
  }
}

}  // namespace tarn::cli
