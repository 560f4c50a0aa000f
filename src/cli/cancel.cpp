// tarn cancel

#include <absl/strings/numbers.h>

#include <algorithm>

#include "cli/commands.hpp"
#include "cli/survey.hpp"
#include "node/program_ids.hpp"

namespace tarn::cli {
namespace {

struct CancelOptions {
  os::Path cluster_file;
  std::string program;
};

// A program is not listed while it has no workers. An ID that is mistyped fits no user.
std::optional<ProgramId> as_id(const Survey& survey, const std::string& text) {
  std::uint64_t bits = 0;
  if (!absl::SimpleHexAtoi(text, &bits)) return std::nullopt;
  const ProgramId id{bits};
  const auto owns_it = [&](const auto& user) { return node::is_program_of(user.first, id); };
  return node::is_program_of("", id) || std::ranges::any_of(survey.map.users, owns_it)
             ? std::optional(id)
             : std::nullopt;
}

Result<ProgramId> find_program(const Survey& survey, const std::string& wanted) {
  std::vector<ProgramId> matches;
  for (const auto& [id, program] : survey.programs) {
    if (name_of(id) == wanted || program.label == wanted) matches.push_back(id);
  }
  if (matches.size() == 1) return matches.front();
  if (matches.empty()) {
    if (const std::optional<ProgramId> id = as_id(survey, wanted)) return *id;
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
  const bool is_listed = state->programs.contains(*id);
  const std::string program =
      is_listed ? fmt::format("{} ({})", state->programs.at(*id).label, name_of(*id))
                : name_of(*id);
  const auto replies = (*connection)->ask_each(nodes, node::CancelProgram{*id});
  const auto knows = [&](NodeId node) { return replies.contains(node) && replies.at(node).ok(); };
  if (std::ranges::none_of(nodes, knows)) return replies.begin()->second.status();
  // A program asks a majority of these before it starts workers.
  std::vector<NodeId> unaware = state->map.catalog;
  if (const std::size_t aware = std::erase_if(unaware, knows); aware <= unaware.size()) {
    return fault(
        Code::kNoMajority,
        "{} has lost the workers that could be reached, but may go on, as the "
        "catalog's {} did not record that. Cancel it again if `tarn status` shows it later",
        program, name_of(unaware));
  }
  fmt::print("Cancelled {}{}\n", program,
             is_listed ? "" : ", which has no workers, and may have ended");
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
