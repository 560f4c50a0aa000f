// Temporary folders, files and waiting, for tests on real processes.
#pragma once

#include <sys/types.h>

#include <chrono>
#include <filesystem>
#include <functional>
#include <string>

namespace tarn::testing {

// An empty folder. On destruction, or when the test process dies, every local cluster directly
// inside it is stopped and it is removed.
class Scratch {
 public:
  Scratch();
  Scratch(const Scratch&) = delete;
  Scratch& operator=(const Scratch&) = delete;
  ~Scratch();

  const std::filesystem::path& path() const { return path_; }

 private:
  std::filesystem::path path_;
  int lifeline_ = -1;  // Another process cleans up when this closes.
};

// Empty if there is no such file.
std::string read_text(const std::filesystem::path& file);
void write_text(const std::filesystem::path& file, const std::string& text);

// Polls until `condition` holds, and gives whether it did within `limit`.
bool eventually(const std::function<bool()>& condition,
                std::chrono::seconds limit = std::chrono::seconds(60));

// Whether the process exists and is not a zombie.
bool is_running(pid_t pid);

}  // namespace tarn::testing
