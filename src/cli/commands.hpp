// The commands of `tarn`. Each has a file of its own, and a line in commands.cpp.
#pragma once

#include <CLI/CLI.hpp>
#include <functional>

#include "base/os/file.hpp"
#include "base/status.hpp"
#include "base/version/version.hpp"

namespace tarn::cli {

inline const std::string kVersion = std::string("tarn ") + version::kProtocol;
inline constexpr std::uint16_t kDefaultPort = 7400;  // For nodes on real machines.

// The whole of `tarn`. Gives its exit code.
int run(int argc, char** argv);

// Runs once the command line is parsed. A fault is printed, and `tarn` exits with 1.
using Action = std::function<Status()>;

// Each declares its options on `command`.
Action define_up(CLI::App& command);
Action define_down(CLI::App& command);
Action define_init(CLI::App& command);
Action define_node(CLI::App& command);
Action define_status(CLI::App& command);
Action define_top(CLI::App& command);
Action define_history(CLI::App& command);
Action define_explain(CLI::App& command);
Action define_cancel(CLI::App& command);
Action define_user(CLI::App& command);
Action define_rekey(CLI::App& command);
Action define_share(CLI::App& command);
Action define_accept(CLI::App& command);
Action define_job(CLI::App& command);
Action define_add(CLI::App& command);
Action define_drain(CLI::App& command);
Action define_recover(CLI::App& command);
Action define_backup(CLI::App& command);
Action define_restore(CLI::App& command);
Action define_compile(CLI::App& command);

// For import, export and their kin. The first argument is the command's name.
Status run_array_command(std::vector<std::string> arguments);

// Declares --cluster and --dir, which set `file`. Without either it is $TARN_CLUSTER, or else the
// cluster that programs keep in ./tarn-data.
void add_cluster_options(CLI::App& command, os::Path& file);

// Refuses a host that has a port joined to it.
Status check_host(const std::string& host);

// For a command that hands its arguments, --help too, to another program: it finds them in
// command.remaining().
void pass_arguments_through(CLI::App& command);

}  // namespace tarn::cli
