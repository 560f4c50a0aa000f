// tarn-confine: lowers its own priority, walls itself in, and then becomes a worker.
//
// A node has threads and much memory, so it can't do this itself between fork and exec.

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <fstream>

#include "base/os/process.hpp"
#include "node/confinement.hpp"
#include "node/keeper.hpp"
#include "node/lender.hpp"
#include "node/lent_files.hpp"
#include "node/refusals.hpp"

namespace tarn::node {
namespace {

constexpr rlim_t kMostTasksKept = 256;

// When cores, memory or tasks run short, the node must be served before its workers.
void yield_to_node(int nicer_by) {
  [[maybe_unused]] const int niceness = ::nice(nicer_by);
  std::ofstream("/proc/self/oom_score_adj") << 1000;
  const rlimit none{};
  ::setrlimit(RLIMIT_CORE, &none);
  // The count is of the whole account's threads, so this leaves its nodes room to start theirs.
  if (rlimit tasks{}; ::getrlimit(RLIMIT_NPROC, &tasks) == 0 && tasks.rlim_cur != RLIM_INFINITY) {
    tasks.rlim_max = tasks.rlim_cur -= std::min(tasks.rlim_cur / 8, kMostTasksKept);
    ::setrlimit(RLIMIT_NPROC, &tasks);
  }
}

// Has the node open the lent files, and leaves the rules for the rest.
Status borrow_files(FileRules& rules, const std::vector<os::Path>& lent, bool is_trusted,
                    const os::Path& executable, int lender) {
  if (!lent.empty()) {
    rules.loader = LentFiles({lent, rules.hidden, is_trusted}).open_loader_of(executable);
    const Result<bool> lends = refer_opens(os::Descriptor(lender));
    if (!lends.ok()) return lends.status();
    if (!is_trusted && !*lends) {
      return fault(Code::kDenied,
                   "its node can't keep it from other users' processes. The node needs "
                   "kernel.yama.ptrace_scope to be 0 or 1, and no other seccomp listener");
    }
    if (!is_trusted) std::erase(rules.readable, "/proc");  // See lent_proc.hpp.
    if (!*lends) rules.readable.insert(rules.readable.end(), lent.begin(), lent.end());
  }
  for (auto* paths : {&rules.readable, &rules.hidden, &rules.writable})
    *paths = without_links(std::move(*paths));
  return {};
}

int run(int argc, char** argv) {
  CLI::App app("Starts a worker for a Tarn node. It is not meant to be run by hand.");
  app.set_version_flag("--version", "tarn-confine " TARN_VERSION);
  pid_t parent = 0;
  int nicer_by = 0;
  FileRules rules;
  std::vector<os::Path> lent;
  bool is_trusted = false;
  bool unconfined = false;
  os::Path prefix;
  std::vector<os::Path> fillable;
  std::string executable;
  app.add_option("--parent", parent, "The node's process ID")->required();
  app.add_option("--nice", nicer_by, "By how much to lower its priority");
  app.add_option("--read", rules.readable, "A path to allow reading")->allow_extra_args(false);
  app.add_option("--lent", lent, "A tree whose files the node opens")->allow_extra_args(false);
  app.add_option("--hide", rules.hidden, "An exception to those")->allow_extra_args(false);
  app.add_option("--write", rules.writable, "A path to allow writing")->allow_extra_args(false);
  app.add_flag("--trusted", is_trusted, "Let it read the account's private files in those trees");
  // It lets a worker run on a kernel that can't confine it, and starts it in 5.8 ms, not 8.1 ms. It
  // is off because a body could then read the node's store and key. A node turns it on only on such
  // a kernel, for the operator of a one-user cluster. See journal/worker-confinement.md.
  app.add_flag("--unconfined", unconfined, "Set up no walls");
  app.add_option("--keepers", prefix, "Let it have interpreters, and this prefix's tarn-files");
  app.add_option("--fill", fillable, "A folder for that to write in")->allow_extra_args(false);
  app.add_option("executable", executable, "The worker's program")->required();
  CLI11_PARSE(app, argc, argv);

  if (!os::die_with(parent)) return 1;
  yield_to_node(nicer_by);
  const auto borrow = [&](const os::Path& program, int lender) {
    return unconfined ? Status{} : borrow_files(rules, lent, is_trusted, program, lender);
  };
  const auto wall_in = [&] { return unconfined ? Status{} : restrict_files(rules); };
  const auto wall_in_keeper = [&](const char* program) {
    rules.program = LentFiles({lent, rules.hidden, is_trusted}).open(AT_FDCWD, program, 0);
    rules.allows_moves = true;
    return wall_in();
  };
  const auto wall_in_file_keeper = [&] {
    const os::Path program = rules.readable.emplace_back(prefix / "bin/tarn-files");
    rules.fillable = fillable;
    const Status borrowed = borrow(program, kFileLenderSocket);
    return borrowed.ok() ? wall_in() : borrowed;
  };
  Status status;
  if (!prefix.empty())
    status = start_file_keeper(!unconfined, prefix, kFileLenderSocket, wall_in_file_keeper);
  if (!prefix.empty() && !lent.empty()) ::close(kFileLenderSocket);
  if (status.ok()) status = borrow(executable, kLenderSocket);
  if (status.ok() && !prefix.empty()) status = start_keeper(!unconfined, prefix, wall_in_keeper);
  if (status.ok()) status = wall_in();
  if (unconfined) ::dup2(STDIN_FILENO, kTrapFilter);      // It is empty.
  if (unconfined) static_cast<void>(mark_own_signals());  // The kernel may lack filters too.
  if (status.ok() && !unconfined) status = restrict_system_calls(Confined::kWorker);
  if (status.ok()) status = os::become({executable});
  fmt::print(stderr, "{}\n", status.message);
  return 126;
}

}  // namespace
}  // namespace tarn::node

int main(int argc, char** argv) { return tarn::node::run(argc, argv); }
