#include "node/worker_launcher.hpp"

#include <unistd.h>

#include <absl/strings/escaping.h>

#include <algorithm>

#include "node/confinement.hpp"

namespace tarn::node {
namespace {

// What the loader, the C library and the standard library read.
constexpr std::array kSystemPaths = {
    "/usr",  "/lib",      "/lib64",       "/etc/ld.so.cache",    "/etc/localtime", "/dev/random",
    "/proc", "/dev/zero", "/dev/urandom", "/sys/devices/system", "/sys/kernel/mm"};

std::vector<std::string> confinement_arguments(const WorkerOptions& options,
                                               const WorkerLaunch& worker) {
  std::vector<std::string> arguments;
  const auto add = [&](const char* flag, const os::Path& path) {
    arguments.insert(arguments.end(), {flag, os::absolute(path)});
  };
  if (worker.trusted) add("--read", "/");
  for (const char* path : kSystemPaths) add("--read", path);
  for (const os::Path& path : options.readable) add("--read", path);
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
  const WorkerSetup setup{worker.address, options.threads, options.memory_bytes,
                          worker.allowance_bytes, options.disk_bytes};
  const Buffer encoded = wire::encode_flat(setup);
  std::vector<std::string> environment{
      fmt::format("{}={}", kWorkerVariable, absl::BytesToHexString(std::string(encoded.text()))),
      "LD_LIBRARY_PATH=" + (options.prefix / "lib").string(),
      "TMPDIR=" + os::absolute(worker.scratch).string(),
      "OMP_WAIT_POLICY=passive"};  // Each of its threads may have a team.
  if (worker.addresses.empty()) return environment;
  environment.push_back("TARN_CALLER_ADDRESSES=" + worker.addresses);
  // Or the first call of each function would write to a page of the globals.
  environment.emplace_back("LD_BIND_NOW=1");
  return environment;
}

}  // namespace

bool is_in_workers_reach(const WorkerOptions& options, const os::Path& path) {
  std::vector<os::Path> roots = options.readable;
  roots.insert(roots.end(), kSystemPaths.begin(), kSystemPaths.end());
  roots.push_back(options.prefix / "lib");
  return std::ranges::any_of(roots, [&](const os::Path& root) {
    std::error_code error;
    const os::Path real = std::filesystem::canonical(root, error);
    return !error && is_above(real, path);
  });
}

Result<StartedWorker> launch_worker(net::EventLoop& loop, const WorkerOptions& options,
                                    const WorkerLaunch& worker,
                                    std::function<void(const Ending&)> on_end) {
  os::Launch launch{
      .arguments = {options.prefix / "bin/tarn-confine", "--parent", std::to_string(::getpid())},
      .environment = environment_of(options, worker),
      .folder = worker.scratch};
  if (const Status confinable = check_confinement(); confinable.ok()) {
    const auto walls = confinement_arguments(options, worker);
    launch.arguments.insert(launch.arguments.end(), walls.begin(), walls.end());
  } else if (worker.trusted) {
    launch.arguments.emplace_back("--unconfined");
  } else {
    return fault(Code::kDenied, "node {} runs only the operator's programs, as {}",
                 number(worker.address.node), confinable.message);
  }
  launch.arguments.push_back(os::absolute(worker.executable));

  auto sockets = net::make_worker_sockets();
  if (!sockets.ok()) return sockets.status();
  auto& [ours, theirs] = *sockets;
  launch.descriptors.resize(kHandoverSocket + 1);
  launch.descriptors[kControlSocket] = theirs.control.get();
  launch.descriptors[kBulkSocket] = theirs.bulk.get();
  launch.descriptors[kHandoverSocket] = theirs.handover.get();

  const auto pid = start_child(loop, std::move(launch), std::move(on_end));
  if (!pid.ok()) return pid.status();
  return StartedWorker{*pid, std::move(ours)};
}

}  // namespace tarn::node
