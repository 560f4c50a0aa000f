// Keeps tarn.hpp precompiled for g++, in a folder of the user's own under $TMPDIR.
#pragma once

#include <thread>

#include "base/os/file.hpp"
#include "cli/compiler_arguments.hpp"

namespace tarn::cli::compiler {

// For one command. If none is kept for its flags and today's headers, one is made meanwhile for the
// next, and the destructor waits for that. The program is the same either way, so this never fails.
class PrecompiledHeader {
 public:
  PrecompiledHeader(const Arguments& compiler, const Arguments& arguments);

  // To be added to the command.
  const Arguments& options() const { return options_; }
  // After the command has failed with these messages. True if it is worth running again.
  bool discard_if_blamed(const std::string& messages);

 private:
  Arguments options_;
  os::Path used_;
  std::jthread maker_;
};

}  // namespace tarn::cli::compiler
