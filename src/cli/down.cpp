// tarn down

#include "cli/commands.hpp"
#include "cli/local_cluster.hpp"

namespace tarn::cli {
namespace {

Status down(const LocalCluster& local) {
  if (local.nodes_present().empty() && !std::filesystem::exists(local.config_file())) {
    return fault(Code::kNotFound, "there is no cluster in {}", local.folder().string());
  }
  const auto lock = local.lock();
  if (!lock.ok()) return lock.status();
  const auto stopped = local.stop(local.nodes_present());
  if (!stopped.ok()) return stopped.status();
  fmt::print("Stopped {} nodes. The data stays in {}\n", *stopped, local.folder().string());
  return {};
}

}  // namespace

Action define_down(CLI::App& command) {
  const auto folder = std::make_shared<os::Path>();
  command.add_option("--dir", *folder, "The cluster's folder")->type_name("DIR")->required();
  return [folder] { return down(LocalCluster(*folder)); };
}

}  // namespace tarn::cli
