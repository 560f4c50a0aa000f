// tarn history and tarn explain

#include <fcntl.h>

#include "cli/commands.hpp"
#include "cli/survey.hpp"
#include "history/explanation.hpp"

namespace tarn::cli {
namespace {

struct HistoryOptions {
  os::Path cluster_file;
  history::ListRuns wanted{.most = 20};
  std::optional<std::string> against;
  std::optional<std::string> page;
};

struct FoundRun {
  history::KeptRun kept;        // The latest version.
  std::vector<NodeId> keepers;  // Those with later versions come first.
};

// Any node may once have been a replica of the catalog. The newest run comes first.
Result<std::vector<FoundRun>> find_runs(Connection& connection, const history::ListRuns& wanted) {
  const Result<Survey> state = survey(connection);
  if (!state.ok()) return state.status();
  std::vector<NodeId> nodes;
  for (const auto& [node, status] : state->nodes)
    if (status.ok()) nodes.push_back(node);
  std::map<std::pair<std::string, std::uint64_t>, FoundRun> by_id;
  Status failure;
  std::size_t answers = 0;
  for (const auto& [node, reply] : connection.ask_each(nodes, wanted)) {
    reply.ok() ? void(++answers) : void(failure = reply.status());
    for (const history::KeptRun& kept : reply.ok() ? *reply : history::ListRuns::Reply{}) {
      FoundRun& run = by_id[{kept.user, kept.summary.id}];
      const bool is_running = run.kept.is_running || kept.is_running;
      const bool is_later = run.keepers.empty() || kept.summary.seconds > run.kept.summary.seconds;
      if (is_later) run.kept = kept;
      run.kept.is_running = is_running;
      run.keepers.insert(is_later ? run.keepers.begin() : run.keepers.end(), node);
    }
  }
  if (answers == 0 && !failure.ok()) return failure;
  std::vector<FoundRun> runs;
  runs.reserve(by_id.size());
  for (auto& [id, run] : by_id) runs.push_back(std::move(run));
  std::ranges::sort(runs, std::greater{}, [](auto& run) { return run.kept.summary.began_unix; });
  runs.resize(std::min<std::uint64_t>(runs.size(), wanted.most));
  return runs;
}

Status list_runs(const HistoryOptions& options) {
  const auto connection = Connection::open(options.cluster_file);
  if (!connection.ok()) return connection.status();
  const auto runs = find_runs(**connection, options.wanted);
  if (!runs.ok()) return runs.status();
  constexpr std::string_view kRow = "{:12}  {:19}  {:>8}  {:9}  {:>7}  {:>8}  {:10}  {:14}  {}\n";
  fmt::print(kRow, "RUN", "BEGAN", "SECONDS", "STATE", "LOOPS", "SETBACKS", "USER", "PROGRAM",
             "CAUSE");
  for (const auto& [kept, keepers] : *runs) {
    const history::Summary& run = kept.summary;
    fmt::print(kRow, history::name_of_run(run.id), history::local_time(run.began_unix),
               fmt::format("{:.1f}", run.seconds), state_of(kept), run.loops, run.setbacks,
               kept.user.empty() ? "-" : kept.user, history::printable(run.program),
               run.suspect ? fmt::format("node {} {}", number(run.suspect->node),
                                         words_for(run.suspect->trouble))
                           : "-");
  }
  return {};
}

// A program's name means its newest run, apart from `other`.
Result<history::Explained> fetch_run(Connection& connection, history::ListRuns wanted,
                                     const history::Explained* other = nullptr) {
  wanted.most = 2;
  auto runs = find_runs(connection, wanted);
  if (!runs.ok()) return runs.status();
  if (other != nullptr && runs->size() > 1 &&
      runs->front().kept.summary.id == other->kept.summary.id)
    runs->erase(runs->begin());
  if (runs->empty()) {
    return fault(Code::kNotFound, "there is no run{}; `tarn history` lists them",
                 wanted.name.empty() ? "" : " called '" + wanted.name + "'");
  }
  const auto& [kept, keepers] = runs->front();
  if (runs->size() > 1 && !wanted.name.empty() && kept.summary.program != wanted.name)
    return fault(Code::kInvalid, "several runs' IDs begin with '{}'", wanted.name);
  Status failure = fault(Code::kCorrupt, "the run's record is damaged");
  for (const NodeId node : keepers) {
    const auto reply =
        connection.ask_each({node}, history::GetRun{kept.user, kept.summary.id}).at(node);
    if (!reply.ok()) failure = reply.status();
    if (auto run = reply.ok() ? wire::decode<history::Run>(reply->run) : std::nullopt)
      return history::Explained{kept, std::move(*run)};
  }
  return failure;
}

Status explain_run(const HistoryOptions& options) {
  const auto connection = Connection::open(options.cluster_file);
  if (!connection.ok()) return connection.status();
  const Result<history::Explained> one = fetch_run(**connection, options.wanted);
  if (!one.ok()) return one.status();
  std::optional<Result<history::Explained>> other;
  if (options.against)
    other = fetch_run(**connection, {*options.against, options.wanted.user}, &*one);
  if (other && !other->ok()) return other->status();
  const history::Explained* good = other ? &**other : nullptr;
  fmt::print("{}\n{}", overview_of(*one, good),
             table_of_sites(one->run, good != nullptr ? &good->run : nullptr));
  if (!options.page) return {};
  const auto file = os::open(*options.page, O_WRONLY | O_CREAT | O_TRUNC, 0666);
  return file.ok() ? os::write_all(*file, page_of(*one, good)) : file.status();
}

std::shared_ptr<HistoryOptions> add_history_options(CLI::App& command, const char* about_run) {
  auto options = std::make_shared<HistoryOptions>();
  add_cluster_options(command, options->cluster_file);
  command.add_option("run", options->wanted.name, about_run);
  command.add_option("--user", options->wanted.user, "Only this user's runs")->type_name("NAME");
  return options;
}

}  // namespace

Action define_history(CLI::App& command) {
  const auto options = add_history_options(command, "Only the runs of the program with this name");
  command.add_option("--last", options->wanted.most, "How many to list [default: 20]")
      ->check(CLI::Range(1, 1'000'000).description(""))
      ->type_name("N");
  return [options] { return list_runs(*options); };
}

Action define_explain(CLI::App& command) {
  const auto options = add_history_options(
      command, "Its ID, or a program's name for that one's newest [default: the newest of all]");
  command.add_option("--against", options->against, "A good run to compare it with")
      ->type_name("RUN");
  command.add_option("--html", options->page, "Also write a page with its timeline")
      ->type_name("FILE");
  return [options] { return explain_run(*options); };
}

}  // namespace tarn::cli
