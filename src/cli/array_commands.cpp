// tarn import, export, set, stats, ls and rm. Another program does their work, so that the other
// commands do not load the libraries for files.

#include "base/os/process.hpp"
#include "cli/commands.hpp"

namespace tarn::cli {

Action define_array_command(CLI::App& command) {
  pass_arguments_through(command);
  return [&command] {
    std::vector<std::string> arguments = command.remaining();
    arguments.insert(arguments.begin(),
                     {os::install_prefix() / "bin/tarn-files", command.get_name()});
    return os::become(arguments);
  };
}

}  // namespace tarn::cli
