// tarn recover

#include <unistd.h>

#include <iostream>
#include <set>

#include "cli/commands.hpp"
#include "cli/missing_blocks.hpp"
#include "cli/survey.hpp"

namespace tarn::cli {
namespace {

using namespace std::chrono_literals;

struct RecoverOptions {
  os::Path cluster_file;
  bool confirmed = false;
  bool accept_loss = false;
};

// The nodes whose word would let a group resume. One that lacks no node resumes by itself, unless
// most of its replicas are damaged or empty.
std::vector<NodeId> nodes_to_trust(const Survey& survey, bool accept_loss) {
  std::set<NodeId> nodes;
  for (const GroupSurvey& group : survey.groups) {
    const std::size_t silent = group.silent().size();
    if (group.leader || (silent == 0 && !accept_loss) || 2 * silent > group.replicas.size())
      continue;
    for (const NodeId node : group.recovering()) nodes.insert(node);
  }
  return {nodes.begin(), nodes.end()};
}

Status confirm(const std::vector<NodeId>& nodes) {
  fmt::print(
      "Resuming without the missing nodes loses nothing, unless a disk of {} was emptied or\n"
      "restored from a backup or a snapshot. If one was, saved writes may be lost for good.\n",
      name_of(nodes));
  if (::isatty(STDIN_FILENO) != 0) {
    std::cout << "Type yes if none was: " << std::flush;
    if (std::string answer; std::getline(std::cin, answer) && answer == "yes") return {};
  }
  return fault(Code::kDenied, "nothing changed. If no such disk was restored, add --yes");
}

Status await_service(Connection& connection) {
  const Scheduler& clock = connection.transport().scheduler();
  const Time deadline = clock.now() + 15s;
  while (true) {
    const auto state = survey(connection);
    if (!state.ok()) return state.status();
    std::string outage = describe_outage(*state);
    if (outage.empty()) return {};
    if (clock.now() > deadline) return {Code::kNoMajority, std::move(outage)};
    connection.sleep(100ms);
  }
}

Status recover(const RecoverOptions& options) {
  const auto connection = Connection::open(options.cluster_file);
  if (!connection.ok()) return connection.status();
  const auto state = survey(**connection);
  if (!state.ok()) return state.status();
  const std::string outage = describe_outage(*state);
  if (outage.empty()) {
    fmt::print("Every group serves: there is nothing to recover.\n");
    return {};
  }
  const std::vector<NodeId> nodes = nodes_to_trust(*state, options.accept_loss);
  if (nodes.empty()) {
    return fault(Code::kNoMajority, "nothing can be recovered on two replicas: {}", outage);
  }
  if (Status agreed = options.confirmed ? Status{} : confirm(nodes); !agreed.ok()) return agreed;

  for (const auto& [node, reply] :
       (*connection)->ask_each(nodes, server::ForceRecovery{options.accept_loss})) {
    if (!reply.ok()) return fault(reply.code(), "{}: {}", name_of({node}), reply.status().message);
  }
  Status serving = await_service(**connection);
  if (serving.ok()) fmt::print("Every group serves again.\n");
  return serving;
}

}  // namespace

Action define_recover(CLI::App& command) {
  const auto options = std::make_shared<RecoverOptions>();
  add_cluster_options(command, options->cluster_file);
  auto* yes =
      command.add_flag("--yes", options->confirmed,
                       "Your word that no running node's disk was emptied or restored from a copy");
  command
      .add_flag(
          "--accept-loss", options->accept_loss,
          "If two replicas are damaged or empty, resume on the third, which may lack saved writes")
      ->needs(yes);
  return [options] {
    const Status status = recover(*options);
    return status.ok() && options->accept_loss ? salvage_blocks(options->cluster_file) : status;
  };
}

}  // namespace tarn::cli
