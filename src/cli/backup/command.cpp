// tarn backup

#include "cli/backup/actions.hpp"
#include "cli/commands.hpp"
#include "node/number_option.hpp"

namespace tarn::cli {
namespace {

struct BackupOptions {
  os::Path cluster_file;
  os::Path folder;
  bool is_full = false;
  bool lists = false;
  bool verifies = false;
  bool only_sizes = false;
  bool of_all_clusters = false;
  std::optional<std::uint32_t> kept;
  std::optional<backup::Number> only;
};

Status run_backup_command(const BackupOptions& options) {
  if (options.only && !options.lists && !options.verifies)
    return fault(Code::kInvalid, "--backup goes with --list or --verify");
  if (options.kept == 0U) return fault(Code::kInvalid, "--prune keeps at least one backup");
  const auto crew = Crew::open(options.cluster_file, options.folder);
  if (!crew.ok()) return crew.status();
  if (options.lists) return list_backups(**crew, options.only);
  if (options.verifies) return verify_backups(**crew, options.only);
  if (options.kept)
    return prune_backups(**crew, {*options.kept, options.of_all_clusters, options.only_sizes});
  if (options.is_full) return take_backup(**crew, Reuse::kNone);
  return take_backup(**crew,
                     options.only_sizes ? Reuse::kThoseOfTheRightSize : Reuse::kThoseReadAgain);
}

}  // namespace

Action define_backup(CLI::App& command) {
  const auto options = std::make_shared<BackupOptions>();
  command.add_option("folder", options->folder, "A folder that all nodes share")
      ->type_name("DIR")
      ->required();
  add_cluster_options(command, options->cluster_file);
  const std::array modes{
      command.add_flag("--full", options->is_full, "Write every block, even if it has not changed"),
      command.add_flag("--list", options->lists, "Only list the backups, or the arrays of one"),
      command.add_flag("--verify", options->verifies, "Only read the backups, and name any damage"),
      node::add_number_option(command, "--prune", options->kept,
                              "Only delete all but this cluster's newest COUNT backups")
          ->type_name("COUNT")};
  for (CLI::Option* mode : modes) {
    for (CLI::Option* other : modes)
      if (mode != other) mode->excludes(other);
  }
  command.add_flag("--all-clusters", options->of_all_clusters, "Prune other clusters' backups too")
      ->needs("--prune");
  command
      .add_flag("--sizes-only", options->only_sizes,
                "Trust older files that have the right size, without reading them")
      ->excludes("--verify");
  node::add_number_option(command, "--backup", options->only, "The one to list or verify")
      ->type_name("N");
  return [options] { return run_backup_command(*options); };
}

}  // namespace tarn::cli
