// tarn cancel

#include <algorithm>

#include "cli/commands.hpp"
#include "cli/survey.hpp"

namespace tarn::cli {
namespace {

struct CancelOptions {
  os::Path cluster_file;
  std::string program;
};

Result<ProgramId> find_program(const Survey& survey, const std::string& wanted) {
  std::vector<ProgramId> matches;
  for (const auto& [id, program] : survey.programs) {
    if (name_of(id) == wanted || program.label == wanted) matches.push_back(id);
  }
  if (matches.size() == 1) return matches.front();
  if (matches.empty()) {
    return fault(Code::kNotFound, "no running program is called '{}'; `tarn status` lists them",
                 wanted);
  }
  return fault(Code::kInvalid,
               "{} running programs are called '{}'. None was cancelled; give one's ID, which "
               "`tarn status` shows",
               matches.size(), wanted);
}

Status cancel(const CancelOptions& options) {
  const auto connection = Connection::open(options.cluster_file);
  if (!connection.ok()) return connection.status();
  const auto state = survey(**connection);
  if (!state.ok()) return state.status();
  const auto id = find_program(*state, options.program);
  if (!id.ok()) return id.status();

  // One node's refusal is enough to make the program give up, but its next loop may use any.
  std::vector<NodeId> nodes;
  for (const auto& [node, status] : state->nodes)
    if (status.ok()) nodes.push_back(node);
  const ProgramSurvey& program = state->programs.at(*id);
  const auto replies = (*connection)->ask_each(nodes, node::CancelProgram{*id});
  const auto knows = [&](NodeId node) { return replies.contains(node) && replies.at(node).ok(); };
  if (std::ranges::none_of(nodes, knows)) return replies.begin()->second.status();
  // A program asks a majority of these before it starts workers.
  std::vector<NodeId> unaware = state->map.catalog;
  if (const std::size_t aware = std::erase_if(unaware, knows); aware <= unaware.size()) {
    return fault(
        Code::kNoMajority,
        "{} ({}) has lost the workers that could be reached, but may go on, as the "
        "catalog's {} did not record that. Cancel it again if `tarn status` shows it later",
        program.label, name_of(*id), name_of(unaware));
  }
  fmt::print("Cancelled {} ({})\n", program.label, name_of(*id));
  return {};
}

}  // namespace

Action define_cancel(CLI::App& command) {
  const auto options = std::make_shared<CancelOptions>();
  add_cluster_options(command, options->cluster_file);
  command.add_option("program", options->program, "Its ID or name, as `tarn status` shows them")
      ->required();
  return [options] { return cancel(*options); };
}

}  // namespace tarn::cli
