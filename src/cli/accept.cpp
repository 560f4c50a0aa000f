// tarn accept

#include "cli/commands.hpp"
#include "cli/store_connection.hpp"

namespace tarn::cli {
namespace {

struct AcceptOptions {
  os::Path cluster_file;
  std::vector<std::string> arrays;
  bool all = false;
  bool resumes_steps = false;
};

Result<std::vector<catalog::ArrayInfo>> arrays_to_accept(StoreConnection& store,
                                                         AcceptOptions options) {
  const std::string& user = store.connection().user();
  if (options.all) {
    const auto doubted = store.ask<catalog::ListDoubted::Reply>(&store::Client::list_doubted);
    if (!doubted.ok()) return doubted.status();
    for (const auto& [name, owner] : *doubted) {
      if (user.empty() || user == owner) options.arrays.push_back(name);
    }
  }
  std::vector<catalog::ArrayInfo> arrays;
  for (const std::string& name : options.arrays) {
    auto array = store.ask<catalog::ArrayInfo>(&store::Client::open, name);
    if (!array.ok()) return array.status();
    if (!user.empty() && user != array->owner)
      return fault(Code::kDenied, "\"{}\" belongs to {}, so {} can't accept it", name,
                   catalog::name_of_user(array->owner), user);
    arrays.push_back(std::move(*array));
  }
  return arrays;
}

Status resume_steps_on(StoreConnection& store, const AcceptOptions& options) {
  const std::string& user = store.connection().user();
  const auto arrays =
      options.all ? store.ask<std::vector<catalog::ArrayInfo>>(&store::Client::list, std::string())
                  : arrays_to_accept(store, options);
  if (!arrays.ok()) return arrays.status();
  for (const catalog::ArrayInfo& array : *arrays) {
    if (!user.empty() && user != array.owner) continue;
    const auto resumed =
        store.ask(&store::Client::change_job,
                  catalog::ChangeJob{catalog::ChangeJob::Kind::kResume, array.name});
    if (!resumed.ok()) return fault(resumed.code(), "{}: {}", array.name, resumed.status().message);
  }
  fmt::print("Named steps may write these arrays again.\n");
  return {};
}

Status accept_arrays(const AcceptOptions& options) {
  if (options.arrays.empty() && !options.all)
    return fault(Code::kInvalid, "name some arrays, or give --all. Nothing changed");
  const auto store = StoreConnection::open(options.cluster_file);
  if (!store.ok()) return store.status();
  // A group may have yet to tell the catalog of its loss.
  const auto heard = (*store)->ask(&store::Client::spread_doubts);
  const auto arrays = heard.ok() ? arrays_to_accept(**store, options) : heard.status();
  if (!arrays.ok()) return fault(arrays.code(), "{}. Nothing changed", arrays.status().message);

  for (const catalog::ArrayInfo& array : *arrays) {
    if (!array.doubt.exists()) {
      if (!options.resumes_steps) fmt::print("{} is not in doubt.\n", array.name);
      continue;
    }
    const auto whole = (*store)->ask<bool>(&store::Client::accept, array);
    if (!whole.ok()) return fault(whole.code(), "{}: {}", array.name, whole.status().message);
    fmt::print("{} is accepted{}.\n", array.name,
               *whole ? "" : " without its coordinates, which are lost");
  }
  const auto spread = (*store)->ask(&store::Client::spread_doubts);
  if (spread.ok()) return options.resumes_steps ? resume_steps_on(**store, options) : Status{};
  return fault(spread.code(), "that is saved, but some groups have yet to hear of it: {}",
               spread.status().message);
}

}  // namespace

Action define_accept(CLI::App& command) {
  const auto options = std::make_shared<AcceptOptions>();
  add_cluster_options(command, options->cluster_file);
  auto* arrays = command.add_option("arrays", options->arrays, "Their names");
  command
      .add_flag("--all", options->all,
                "All of yours that are in doubt, or everybody's if you are the operator")
      ->excludes(arrays);
  command.add_flag(
      "--resume-steps", options->resumes_steps,
      "Let any job write them, though one whose ledger was lost or left behind would repeat steps");
  return [options] { return accept_arrays(*options); };
}

}  // namespace tarn::cli
