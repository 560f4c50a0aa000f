// Parsers of untrusted bytes, in the form that both the seeded test and libFuzzer drive.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

namespace tarn::fuzz {

using Inputs = std::vector<std::string>;

struct Target {
  const char* name;
  // Returns whether the parser accepted the input. It must not crash, hang or throw.
  bool (*run)(std::string_view input);
  // Inputs that are nearly all accepted, for mutation to start from.
  Inputs (*seeds)();
  int seeded_runs;  // How many mutations the suite tries.
};

extern const Target kRequests, kFrames, kMessages, kWorkerMessages, kWorkerWrites;
extern const Target kRecords, kLogFiles, kBlobIndex, kBlocks, kBackups;
extern const Target kSettings, kZarr, kClassicHeaders, kTimeUnits;

inline std::vector<Target> targets() {
  return {kRequests,  kFrames, kMessages, kWorkerMessages, kWorkerWrites,   kRecords,   kLogFiles,
          kBlobIndex, kBlocks, kSettings, kZarr,           kClassicHeaders, kTimeUnits, kBackups};
}

// Removes the input's first byte, which picks one of `count` cases.
inline std::size_t take_choice(std::string_view& input, std::size_t count) {
  if (input.empty()) return 0;
  const auto choice = static_cast<unsigned char>(input.front()) % count;
  input.remove_prefix(1);
  return choice;
}

// An empty folder of this process's, which is removed when the process exits.
std::filesystem::path empty_folder();
void write_input(const std::filesystem::path& file, std::string_view input);

}  // namespace tarn::fuzz
