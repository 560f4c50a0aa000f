// Shows how far a backup or a restore has come.
#pragma once

#include <string>

#include "backup/protocol.hpp"

namespace tarn::cli {

// On a terminal it is a line that is erased on destruction. Otherwise it prints one now and then.
class ProgressReport {
 public:
  // One with no label shows nothing.
  ProgressReport(std::string label, Time now) : label_(std::move(label)), began_(now) {}
  ProgressReport(const ProgressReport&) = delete;
  ProgressReport& operator=(const ProgressReport&) = delete;
  ~ProgressReport();

  void show(const backup::Progress& progress, Time now);

 private:
  std::string label_;
  Time began_;
  Duration next_line_after_ = std::chrono::seconds(5);
  bool must_erase_ = false;
};

}  // namespace tarn::cli
