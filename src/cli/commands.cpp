#include "cli/commands.hpp"

#include <algorithm>
#include <array>
#include <csignal>
#include <cstdlib>
#include <map>

#include "base/os/process.hpp"
#include "cli/local_cluster.hpp"
#include "node/literal_arguments.hpp"

namespace tarn::cli {
namespace {

struct Command {
  const char* name;
  const char* summary;
  Action (*define)(CLI::App&);  // Null for those of run_array_command().
};

constexpr std::array kCommands = {
    Command{"up", "Start a cluster on this machine, or restart its nodes that are down", define_up},
    Command{"down", "Stop a cluster on this machine; its data stays", define_down},
    Command{"init", "Make the keys and cluster.toml for a list of hosts", define_init},
    Command{"node", "Run one node in the foreground", define_node},
    Command{"status", "Show nodes, replicas and running programs", define_status},
    Command{"top", "Watch load, hot blocks and where programs' calls run", define_top},
    Command{"history", "List the runs of programs", define_history},
    Command{"explain", "Say where a run's time went, and which machine slowed it", define_explain},
    Command{"cancel", "Stop a running program", define_cancel},
    Command{"user", "Issue and revoke users' keys, and set their quotas", define_user},
    Command{"rekey", "Replace the operator's and the nodes' keys, on a stopped cluster",
            define_rekey},
    Command{"share", "Let other users read or write an array", define_share},
    Command{"add", "Add a node to a running cluster, or replace one", define_add},
    Command{"drain", "Move a node's replicas away, and remove it", define_drain},
    Command{"recover", "Resume groups that wait for a node that will not return", define_recover},
    Command{"backup", "Back up the cluster while it serves; list, verify or prune backups",
            define_backup},
    Command{"restore", "Load a backup, or adopt copies of the nodes' folders", define_restore},
    Command{"import", "Load a NetCDF or Zarr variable as an array", nullptr},
    Command{"export", "Write arrays as NetCDF or Zarr", nullptr},
    Command{"set", "Set an array's attributes, or one of its coordinates", nullptr},
    Command{"stats", "Show an array's count, minimum, maximum and mean", nullptr},
    Command{"ls", "List arrays", nullptr},
    Command{"cp", "Copy arrays, without copying their blocks", nullptr},
    Command{"tag", "Make copies of arrays that can never change", nullptr},
    Command{"rm", "Remove arrays", nullptr},
    Command{"undelete", "Bring back arrays that were removed or replaced", nullptr},
    Command{"accept", "Take arrays as they are, after a loss has put them in doubt", define_accept},
    Command{"job", "List, forget or accept jobs of named steps", define_job},
    Command{"c++", "Compile and link a program", define_compile},
};

}  // namespace

int run(int argc, char** argv) {
  CLI::App app("Tarn runs loops over replicated arrays on a cluster.", "tarn");
  app.set_version_flag("--version", kVersion);
  app.require_subcommand(0, 1);
  std::map<const CLI::App*, Action> actions;
  for (const Command& command : kCommands) {
    // CLI11 takes "c++" as a name only once the subcommand exists.
    CLI::App* parser = app.add_subcommand("unnamed", command.summary)->name(command.name);
    parser->set_version_flag("--version", kVersion);
    if (command.define != nullptr) actions[parser] = command.define(*parser);
  }
  // CLI11 would give "--" and "++" among these arguments meanings of its own.
  const bool is_for_files =
      argc > 1 && std::ranges::any_of(kCommands, [&](const Command& command) {
        return command.define == nullptr && std::string_view(command.name) == argv[1];
      });
  try {
    node::parse_literally(app, std::span(argv, is_for_files ? 2 : argc).subspan(1));
  } catch (const CLI::ParseError& error) {
    return app.exit(error);
  }
  if (app.get_subcommands().empty()) {
    fmt::print(stderr, "{}", app.help());
    return 2;
  }

  os::allow_many_files();
  std::signal(SIGCHLD, SIG_DFL);  // If our parent ignored it, we could not wait for children.
  const CLI::App* chosen = app.get_subcommands().front();
  const Status status =
      is_for_files ? run_array_command({argv + 1, argv + argc}) : actions.at(chosen)();
  if (status.ok()) return 0;
  std::fflush(stdout);
  fmt::print(stderr, "tarn {}: {}\n", chosen->get_name(), status.message);
  return 1;
}

void add_cluster_options(CLI::App& command, os::Path& file) {
  const char* variable = std::getenv("TARN_CLUSTER");
  const bool is_set = variable != nullptr && *variable != '\0';
  file = is_set ? os::Path(variable) : LocalCluster("tarn-data").config_file();
  auto* by_file = command.add_option("--cluster", file, "A cluster.toml [default: $TARN_CLUSTER]");
  by_file->type_name("FILE");
  const auto use_folder = [&file](const std::string& folder) {
    file = LocalCluster(folder).config_file();
  };
  command.add_option_function<std::string>("--dir", use_folder, "A local cluster's folder")
      ->type_name("DIR")
      ->excludes(by_file);
}

Status check_host(const std::string& host) {
  // An IPv6 address has two colons or more.
  if (std::ranges::count(host, ':') != 1 && !host.starts_with('[')) return {};
  return fault(Code::kInvalid,
               "'{}' is not a host's name or address. Give it without brackets, and the port with "
               "--port. Nothing changed",
               host);
}

void pass_arguments_through(CLI::App& command) {
  command.set_help_flag();
  command.set_version_flag();
  command.prefix_command();
}

}  // namespace tarn::cli
