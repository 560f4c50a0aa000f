// tarn import, ls and the others that work on arrays. Another program does their work, so that the
// other commands do not load the libraries for files.

#include "base/os/process.hpp"
#include "cli/commands.hpp"

namespace tarn::cli {

Status run_array_command(std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), os::install_prefix() / "bin/tarn-files");
  return os::become(arguments);
}

}  // namespace tarn::cli
