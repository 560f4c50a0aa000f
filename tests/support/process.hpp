// Runs programs for tests, and captures what they print.
#pragma once

#include <sys/types.h>

#include <chrono>
#include <filesystem>
#include <iosfwd>
#include <map>
#include <optional>
#include <string>
#include <vector>

namespace tarn::testing {

struct Command {
  std::vector<std::string> arguments;  // The first is the program, looked up in PATH.
  // Added to this process's environment, less its TARN_ variables.
  std::map<std::string, std::string> environment;
  std::filesystem::path folder;  // Where to run, or empty for the current folder.
};

struct Outcome {
  int exit_code = 0;  // 128 + N after signal N.
  std::string out;
  std::string err;
};

std::ostream& operator<<(std::ostream& stream, const Outcome& outcome);

// A running program. It is killed when this is destroyed, or when the thread that made it ends.
class Process {
 public:
  explicit Process(const Command& command);
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;
  ~Process();

  pid_t pid() const { return pid_; }
  void signal(int number) const;

  // What it has printed so far.
  std::string out() const;
  std::string err() const;

  // Waits for it to end. One that outlasts `limit` is killed, and `err` says so.
  Outcome wait(std::chrono::seconds limit = std::chrono::seconds(240));

 private:
  pid_t pid_ = -1;
  int out_ = -1;
  int err_ = -1;
  std::optional<int> exit_code_;
};

inline Outcome run(const Command& command) { return Process(command).wait(); }

// A program of this build, such as "tarn" or "nightly".
std::string built(const std::string& program);

}  // namespace tarn::testing
