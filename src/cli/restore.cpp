// tarn restore

#include "cli/adoption.hpp"
#include "cli/backup/actions.hpp"
#include "cli/commands.hpp"
#include "cli/survey.hpp"
#include "node/literal_arguments.hpp"
#include "node/number_option.hpp"

namespace tarn::cli {
namespace {

struct RestoreOptions {
  os::Path cluster_file;
  os::Path backups;
  Selection selection;
  bool adopts = false;
  std::optional<NodeId> node;
  os::Path node_folder;
};

Status adopt_cluster(const os::Path& cluster_file, bool with_shares) {
  const LocalCluster local = LocalCluster::around(os::absolute(cluster_file));
  if (cluster_file.filename() != local.config_file().filename()) {
    return fault(Code::kInvalid, "{} must be named cluster.toml. Nothing changed",
                 cluster_file.string());
  }
  const auto lock = local.nodes_present().empty() ? os::Descriptor() : local.lock();
  if (!lock.ok()) return lock.status();
  if (Status down = check_all_are_down(local.config_file()); !down.ok()) return down;
  const auto adoption = adopt(local, with_shares);
  if (!adoption.ok()) return adoption.status();
  fmt::print("Made new keys in {}. Each user needs a new one from `tarn user key`.{}\n",
             local.folder().string(), with_shares ? "" : " All shares end.");
  if (adoption->adopted.empty()) {
    fmt::print(
        "Copy node.key to each host. There, as the node's account and before it starts, run:\n"
        "  tarn restore --adopt --cluster cluster.toml --id K --node-dir DIR\n"
        "The old keys are in {}. Delete that once the cluster serves.\n",
        adoption->old_keys.string());
    return {};
  }
  if (!adoption->passed_over.empty()) {
    fmt::print(
        "Left out the stores of {}, which are not copies. If they are of the same moment as the "
        "copies, adopt each with --id and --node-dir. Otherwise those nodes need empty folders.\n",
        name_of(adoption->passed_over));
  }
  fmt::print("Adopted the stores of {}. Start the cluster with `tarn up --dir {}`.\n",
             name_of(adoption->adopted), local.folder().string());
  return {};
}

}  // namespace

Action define_restore(CLI::App& command) {
  const auto options = std::make_shared<RestoreOptions>();
  add_cluster_options(command, options->cluster_file);
  Selection& selection = options->selection;
  auto* backups = command.add_option("folder", options->backups, "The folder of `tarn backup`")
                      ->type_name("DIR");
  command.add_option("names", selection.names, "Arrays, or prefixes that end in / [default: all]");
  node::add_number_option(command, "--backup", selection.backup, "Which one [default: the newest]")
      ->type_name("N")
      ->needs(backups);
  command.add_option("--as", selection.new_name, "Another name for the array, or another prefix")
      ->type_name("NAME")
      ->check(node::refuse_empty)
      ->needs(backups);
  auto* shares = command.add_flag("--with-shares", selection.with_shares,
                                  "Bring the shares back too, if it adopts or no user has a key");
  command.add_option("--job", selection.jobs, "Take this job back, with all its arrays")
      ->type_name("JOB")
      ->allow_extra_args(false)
      ->excludes("--as")
      ->needs(backups);
  command.add_option("--job-prefix", selection.job_prefixes, "The same for all jobs that start so")
      ->type_name("PREFIX")
      ->allow_extra_args(false)
      ->excludes("--as")
      ->needs(backups);
  command.add_option("--user", selection.user, "Whose jobs those are. The operator is ''")
      ->type_name("NAME")
      ->needs(backups);
  auto* adopt =
      command
          .add_flag(
              "--adopt", options->adopts,
              "Instead, make new keys, and a new cluster of the copied folders beside cluster.toml")
          ->excludes(backups);
  auto* folder =
      command.add_option("--node-dir", options->node_folder,
                         "Then, on each host that has the new node.key: adopt this folder");
  auto* id =
      node::add_number_option(command, "--id", options->node, "The node whose folder that is");
  folder->type_name("DIR")->needs(id)->needs(adopt)->excludes(shares);
  id->type_name("K")->needs(folder);
  return [options] {
    if (!options->adopts) {
      if (options->backups.empty())
        return fault(Code::kInvalid, "give a folder of backups, or --adopt");
      const auto crew = Crew::open(options->cluster_file, options->backups);
      return crew.ok() ? restore_backup(**crew, options->selection) : crew.status();
    }
    return options->node ? adopt_folder(options->cluster_file, *options->node, options->node_folder)
                         : adopt_cluster(options->cluster_file, options->selection.with_shares);
  };
}

}  // namespace tarn::cli
