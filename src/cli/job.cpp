// tarn job

#include "cli/commands.hpp"
#include "cli/store_connection.hpp"

namespace tarn::cli {
namespace {

struct JobOptions {
  os::Path cluster_file;
  std::string action;
  std::vector<std::string> jobs;
  bool are_prefixes = false;
  std::optional<std::string> user;
};

Status list_jobs(StoreConnection& store, const JobOptions& options) {
  const std::vector<std::string>& prefixes = options.jobs;
  const auto all = store.ask<catalog::JobRecords>(&store::Client::list_jobs);
  if (!all.ok()) return all.status();
  fmt::print("{:>8}  {:>8}  {:<12}  {}\n", "steps", "arrays", "user", "job");
  for (const auto& [key, ledger] : all->jobs) {
    if (options.user.value_or(key.first) != key.first) continue;
    const auto selects = [&name = key.second](const auto& one) { return name.starts_with(one); };
    if (!prefixes.empty() && std::ranges::none_of(prefixes, selects)) continue;
    fmt::print("{:>8}  {:>8}  {:<12}  {:?}\n", ledger.steps.size() + ledger.stranded.size(),
               ledger.has_written ? ledger.arrays.size() : 0, catalog::name_of_user(key.first),
               key.second);
  }
  return {};
}

Status run_job_command(const JobOptions& options) {
  using Kind = catalog::ChangeJob::Kind;
  if (options.action != "list" &&
      (options.jobs.empty() || std::ranges::count(options.jobs, "") > 0))
    return fault(Code::kInvalid, "name the job to {}. Nothing changed", options.action);
  const auto store = StoreConnection::open(options.cluster_file);
  if (!store.ok()) return store.status();
  if (options.action == "list") return list_jobs(**store, options);
  const Kind kind = options.action == "forget" ? Kind::kForget : Kind::kAccept;
  for (const std::string& job : options.jobs) {
    const auto changed =
        (*store)->ask(&store::Client::change_job,
                      catalog::ChangeJob{kind, job, options.are_prefixes, 0, {options.user}});
    if (!changed.ok()) return changed.status();
    fmt::print("{} \"{}\" {}.\n", options.are_prefixes ? "Each job that starts with" : "The job",
               job,
               kind == Kind::kForget ? "will start afresh"
                                     : "will go on with the arrays now under its names");
  }
  return {};
}

}  // namespace

Action define_job(CLI::App& command) {
  const auto options = std::make_shared<JobOptions>();
  add_cluster_options(command, options->cluster_file);
  command
      .add_option(
          "action", options->action,
          "forget starts a job afresh. accept says that the arrays now under its names hold "
          "its steps")
      ->check(CLI::IsMember({"list", "forget", "accept"}))
      ->required();
  command.add_option("jobs", options->jobs,
                     "What comes before the last slash in their steps' names");
  command.add_flag("--prefix", options->are_prefixes, "Take all your jobs whose names start so");
  command.add_option("--user", options->user, "Take this user's jobs, if you are the operator")
      ->type_name("NAME");
  return [options] { return run_job_command(*options); };
}

}  // namespace tarn::cli
