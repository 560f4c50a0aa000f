#include "node/worker_launcher.hpp"

#include <unistd.h>

#include <absl/strings/escaping.h>

#include <algorithm>

#include "node/confinement.hpp"
#include "node/lender.hpp"
#include "node/user_folders.hpp"

namespace tarn::node {
namespace {

// What the loader, the C library and the standard library read.
constexpr std::array kSystemPaths = {
    "/usr/bin",  "/usr/lib",         "/usr/lib64",          "/usr/share",    "/lib",
    "/lib64",    "/etc/ld.so.cache", "/etc/localtime",      "/dev/random",   "/proc",
    "/dev/zero", "/dev/urandom",     "/sys/devices/system", "/sys/kernel/mm"};

// The rest of /usr, such as /usr/local, may hold nodes' folders. A backup may lie anywhere.
std::vector<os::Path> lent_trees(const WorkerOptions& options, const WorkerLaunch& worker) {
  std::vector<os::Path> trees = options.readable;
  trees.emplace_back("/usr");
  if (worker.trusted) trees.emplace_back("/");
  return trees;
}

std::vector<std::string> confinement_arguments(const WorkerOptions& options,
                                               const WorkerLaunch& worker) {
  std::vector<std::string> arguments;
  const auto add = [&](const char* flag, const os::Path& path) {
    arguments.insert(arguments.end(), {flag, os::absolute(path)});
  };
  if (worker.trusted) arguments.emplace_back("--trusted");
  for (const char* path : kSystemPaths) add("--read", path);
  for (const os::Path& path : lent_trees(options, worker)) add("--lent", path);
  add("--read", options.prefix / "lib");
  add("--read", worker.executable);
  for (const os::Path& path : options.hidden) add("--hide", path);
  add("--hide", "/dev");  // Root's worker could otherwise read the disk itself.
  add("--write", "/dev/null");
  add("--write", worker.scratch);
#ifdef TARN_SANITIZER_REPORTS
  add("--write", TARN_SANITIZER_REPORTS);
#endif
  return arguments;
}

std::vector<std::string> environment_of(const WorkerOptions& options, const WorkerLaunch& worker) {
  const WorkerSetup setup{worker.address,         options.threads,    options.memory_bytes,
                          worker.allowance_bytes, options.disk_bytes, worker.program_class};
  const Buffer encoded = wire::encode_flat(setup);
  std::vector<std::string> environment{
      fmt::format("{}={}", kWorkerVariable, absl::BytesToHexString(std::string(encoded.text()))),
      "LD_LIBRARY_PATH=" + (options.prefix / "lib").string(),
      "TMPDIR=" + os::absolute(worker.scratch).string(),
      "OMP_WAIT_POLICY=passive"};  // Each of its threads may have a team.
  if (std::getenv("TARN_FILL_MEMORY") != nullptr) environment.emplace_back("TARN_FILL_MEMORY=1");
  if (worker.addresses.empty()) return environment;
  environment.push_back("TARN_CALLER_ADDRESSES=" + worker.addresses);
  // Or the first call of each function would write to a page of the globals.
  environment.emplace_back("LD_BIND_NOW=1");
  return environment;
}

}  // namespace

bool is_open_to_workers(const os::Path& prefix, const os::Path& path) {
  std::vector<os::Path> roots(kSystemPaths.begin(), kSystemPaths.end());
  roots.push_back(prefix / "lib");
  const os::Path real = without_links({path}).front();
  return std::ranges::any_of(without_links(std::move(roots)),
                             [&](const os::Path& root) { return is_above(root, real); });
}

Result<StartedWorker> launch_worker(net::EventLoop& loop, const WorkerOptions& options,
                                    const WorkerLaunch& worker,
                                    std::function<void(const Ending&)> on_end) {
  os::Launch launch{
      .arguments = {options.prefix / "bin/tarn-confine", "--parent", std::to_string(::getpid()),
                    "--nice", std::to_string(worker.niceness)},
      .environment = environment_of(options, worker),
      .folder = worker.scratch};
  const Status confinable = check_confinement();
  if (confinable.ok()) {
    const auto walls = confinement_arguments(options, worker);
    launch.arguments.insert(launch.arguments.end(), walls.begin(), walls.end());
  } else if (worker.trusted) {
    launch.arguments.emplace_back("--unconfined");
  } else {
    return fault(Code::kDenied, "node {} runs only the operator's programs, as {}",
                 number(worker.address.node), confinable.message);
  }
  const bool has_keepers = worker.executable == options.prefix / "bin/tarn-worker";
  std::vector<os::Path> own_folders = folders_of(worker.user, options.user_writes);
  if (has_keepers) {
    launch.arguments.insert(launch.arguments.end(), {"--keepers", options.prefix});
    for (const os::Path& folder : own_folders)
      launch.arguments.insert(launch.arguments.end(), {"--fill", folder});
  }
  launch.arguments.push_back(os::absolute(worker.executable));

  auto sockets = net::make_worker_sockets();
  if (!sockets.ok()) return sockets.status();
  auto& [ours, theirs] = *sockets;
  launch.descriptors.resize(kHandoverSocket + 1);
  launch.descriptors[kControlSocket] = theirs.control.get();
  launch.descriptors[kBulkSocket] = theirs.bulk.get();
  launch.descriptors[kHandoverSocket] = theirs.handover.get();
  Result<os::Descriptor> lender = os::Descriptor();
  if (confinable.ok()) {
    lender = start_lender({lent_trees(options, worker), options.hidden, worker.trusted});
    if (!lender.ok()) return lender.status();
    static_assert(kLenderSocket == kHandoverSocket + 1);
    launch.descriptors.push_back(lender->get());
  }
  Result<os::Descriptor> file_lender = os::Descriptor();
  if (confinable.ok() && has_keepers) {
    std::ranges::copy(folders_of(worker.user, options.user_reads), std::back_inserter(own_folders));
    file_lender = start_lender(
        {lent_trees(options, worker), options.hidden, worker.trusted, std::move(own_folders)});
    if (!file_lender.ok()) return file_lender.status();
    static_assert(kFileLenderSocket == kLenderSocket + 1);
    launch.descriptors.push_back(file_lender->get());
  }

  const auto pid = start_child(loop, std::move(launch), std::move(on_end));
  if (!pid.ok()) return pid.status();
  return StartedWorker{*pid, std::move(ours)};
}

}  // namespace tarn::node
