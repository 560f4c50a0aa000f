// tarn-node: what `tarn node` becomes. As a program of its own, a node maps none of the libraries
// that other commands need.

#include <spdlog/sinks/rotating_file_sink.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <CLI/CLI.hpp>

#include "base/thresholds.hpp"
#include "base/version/version.hpp"
#include "node/confinement.hpp"
#include "node/node.hpp"
#include "node/number_option.hpp"
#include "node/size_option.hpp"
#include "node/user_folders.hpp"

namespace tarn::node {
namespace {

constexpr std::size_t kLogFileBytes = std::size_t{4} << 20;

void describe(CLI::App& app, NodeOptions& options, std::string& log_file) {
  app.set_version_flag("--version", std::string("tarn ") + version::kProtocol);
  app.add_option("--cluster", options.cluster_file, "The cluster's cluster.toml")
      ->envname("TARN_CLUSTER")
      ->type_name("FILE")
      ->required();
  add_number_option(app, "--id", options.id, "This node's id in that file")
      ->type_name("K")
      ->required();
  app.add_option("--dir", options.folder, "The folder for this node's data")
      ->type_name("DIR")
      ->required();
  add_number_option(app, "--threads", options.threads, "Threads for bodies, instead of the file's")
      ->check(CLI::Range(1, 4096).description(""));
  add_size_option(app, "--memory", options.memory_bytes,
                  "Memory for the node and its workers, instead of the file's");
  add_size_option(app, "--disk", options.disk_bytes,
                  "The most block data that this node may store");
  app.add_option("--allow-read", options.readable, "A folder of libraries that workers may read")
      ->check(CLI::ExistingPath);
  for (CLI::Option* rules :
       {app.add_option("--user-reads", options.user_reads, "A shared folder to import from"),
        app.add_option("--user-writes", options.user_writes, "One to export to as well")})
    rules->type_name("[USER=]FOLDER")->check(flaw_in_folder_rule);
  // It lets the operator's bodies load libraries and read files from anywhere, for 0.8 ms more at a
  // worker's start. It is off because on a shared machine those files may be other people's. Turn
  // it on where one person owns the cluster, as `tarn up` does. See journal/worker-confinement.md.
  app.add_flag("--one-user", options.one_user, "Trust the operator's programs with their files");
  // It lets Prometheus watch the node. It is off because it opens a port that asks for no key. Give
  // it where the cluster is monitored. Its cost was not measured. See journal/shared-machines.md.
  app.add_option("--metrics", options.metrics, "Serve Prometheus metrics at this address")
      ->type_name("HOST:PORT");
  app.add_option("--log", log_file, "Log to this file, not to standard error")->type_name("FILE");
  app.add_option("--pid-file", options.pid_file, "Keep the process ID in this file")
      ->type_name("FILE");
  // It keeps the nodes of one machine off each other's cores. It is off because it assumes that all
  // the cluster's nodes are here, so only `tarn up` turns it on. Its gain was not measured by
  // itself, and it has no journal entry of its own; journal/local-cluster.md is about such
  // clusters.
  app.add_flag("--own-cores", options.own_cores, "For `tarn up`")->group("");
  app.add_option("--idle-file", options.idle_file, "For `tarn up --while-used`")->group("");
}

Status start_log(const std::string& file) {
  try {
    spdlog::set_default_logger(file.empty()
                                   ? spdlog::stderr_logger_mt("node")
                                   : spdlog::rotating_logger_mt("node", file, kLogFileBytes, 1));
  } catch (const spdlog::spdlog_ex& error) {
    return {Code::kIo, error.what()};
  }
  spdlog::set_pattern("%Y-%m-%d %T.%e %l: %v");
  spdlog::flush_on(spdlog::level::trace);
  return {};
}

void warn_of_links(const std::vector<std::string>& rules) {
  for (const os::Path& folder : folders_of("", rules)) {
    if (const os::Path real = without_links({folder}).front(); real != folder)
      spdlog::warn("no import or export can use {}, as its path has a link. It leads to {}",
                   folder.string(), real.string());
  }
}

int run(int argc, char** argv) {
  CLI::App app("Run one node in the foreground, until SIGTERM or SIGINT", "tarn node");
  NodeOptions options;
  std::string log_file;
  describe(app, options, log_file);
  CLI11_PARSE(app, argc, argv);

  Status status = start_log(log_file);
  warn_of_links(options.user_reads);
  warn_of_links(options.user_writes);
  if (status.ok()) status = run_node(options);
  fmt::print(stderr, "tarn node: {}\n", status.message);
  std::_Exit(1);
}

}  // namespace
}  // namespace tarn::node

int main(int argc, char** argv) try {
  if (const auto seed = tarn::draw_thresholds_as_asked(); !seed.ok())
    throw std::runtime_error(seed.status().message);
  return tarn::node::run(argc, argv);
} catch (const std::exception& error) {
  std::fprintf(stderr, "tarn node: %s\n", error.what());
  std::_Exit(1);
}
