// tarn node

#include "base/os/process.hpp"
#include "cli/commands.hpp"

namespace tarn::cli {

Action define_node(CLI::App& command) {
  pass_arguments_through(command);
  return [&command] {
    std::vector<std::string> arguments = command.remaining();
    arguments.insert(arguments.begin(), os::install_prefix() / "bin/tarn-node");
    return os::become(arguments);
  };
}

}  // namespace tarn::cli
