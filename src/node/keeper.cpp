#include "node/keeper.hpp"

#include <dlfcn.h>
#include <fcntl.h>
#include <poll.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstring>

#include "base/os/passing.hpp"
#include "base/os/process.hpp"
#include "node/confinement.hpp"
#include "node/watcher/notes.hpp"

namespace tarn::node {
namespace {

using Ends = std::array<os::Descriptor, kInterpreterEnds>;

constexpr int kOwnFilter = 5;
constexpr int kFirstUnusedDescriptor = kOwnWatcher + 1;

// What a keeper starts.
struct Kind {
  bool confines = true;
  os::Path watcher;          // For Python.
  std::string only_command;  // For tarn-files.
};

struct KeptInterpreter {
  pid_t pid = 0;
  os::Descriptor end;  // Readable once it has ended.
  os::Descriptor leash;
};

// The kernel runs only files that Landlock allows. The loader opens one as it does a library, so
// the node may lend it.
void run_through_loader(char** program, char** environment) {
  Dl_info loader{};
  if (::dladdr(reinterpret_cast<void*>(::getauxval(AT_BASE)), &loader) == 0) return;
  std::string path = loader.dli_fname;
  std::string flag = "--argv0";
  std::vector<char*> words{path.data(), flag.data(), program[1], program[0]};
  for (char** word = program + 2; words.back() != nullptr; ++word) words.push_back(*word);
  ::execve(words.front(), words.data(), environment);
}

[[noreturn]] void become_interpreter(std::string command, const Ends& own, int watcher,
                                     pid_t keeper, const Kind& kind) {
  ::setpgid(0, 0);
  std::array<int, kFirstUnusedDescriptor - 1> given{own[kOutputPipe].get(),
                                                    own[kErrorPipe].get(),
                                                    own[kRequestSocket].get(),
                                                    own[kSharedMemory].get(),
                                                    ::memfd_create("tarn-filter", 0),
                                                    own[kNoteSocket].get(),
                                                    watcher};
  for (int& one : given) one = ::fcntl(one, F_DUPFD, kFirstUnusedDescriptor);
  for (int k = 0; k < std::ssize(given); ++k) ::dup2(given[k], k + 1);
  ::close_range(kFirstUnusedDescriptor, ~0U, 0);
  if (!os::die_with(keeper)) ::_exit(126);
  const bool is_python = kind.only_command.empty();
  // Its own path may have a space, which this variable can't hold.
  if (is_python) command.insert(0, fmt::format("LD_PRELOAD=/proc/self/fd/{}", kOwnWatcher) + '\0');
  Status status = kind.confines ? write_filter_against_forks(kOwnFilter) : Status{};
  if (status.ok() && kind.confines)
    status = restrict_system_calls(is_python ? Confined::kInterpreter : Confined::kFileProcess);
  if (status.ok()) {
    std::vector<char*> words;
    for (std::size_t at = 0; at < command.size(); at += std::strlen(&command[at]) + 1)
      words.push_back(command[at] != 0 ? &command[at] : nullptr);
    words.insert(words.end(), 4, nullptr);
    char** const program = &*std::ranges::find(words, nullptr) + 1;
    ::execve(program[0], program + 1, words.data());
    if (errno == EACCES) run_through_loader(program, words.data());
    status = os::system_fault(errno, "run it");
  }
  fmt::print(stderr, "{}\n", status.message);
  ::_exit(127);
}

bool make_ends(Ends& workers, Ends& own) {
  for (const InterpreterEnd which :
       {kOutputPipe, kErrorPipe, kRequestSocket, kNoteSocket, kLeash}) {
    std::array<int, 2> pair{};
    const bool is_pipe = which <= kErrorPipe;
    const int type = which == kNoteSocket ? SOCK_SEQPACKET : SOCK_STREAM;
    if ((is_pipe ? ::pipe(pair.data()) : ::socketpair(AF_UNIX, type, 0, pair.data())) != 0)
      return false;
    workers[which] = os::Descriptor(pair[0]);
    own[which] = os::Descriptor(pair[1]);
  }
  own[kSharedMemory] = os::Descriptor(::memfd_create("tarn-interpreter", 0));
  workers[kSharedMemory] = os::Descriptor(::dup(own[kSharedMemory].get()));
  return ::ftruncate(workers[kSharedMemory].get(), kSharedBytes) == 0;
}

// Its forks can't leave its process group, whose number stays taken until it has been reaped.
void end_interpreter(const KeptInterpreter& kept) {
  ::kill(-kept.pid, SIGKILL);
  int status = 0;
  ::waitpid(kept.pid, &status, 0);
  ::send(kept.leash.get(), &status, sizeof status, MSG_NOSIGNAL);
  while (::waitpid(-kept.pid, nullptr, 0) > 0) continue;
}

void start_interpreter(const std::string& command, const Kind& kind,
                       std::vector<KeptInterpreter>& all) {
  Ends workers;
  Ends own;
  const pid_t keeper = ::getpid();
  const os::Descriptor watcher(::open(kind.watcher.c_str(), O_PATH));
  const pid_t pid = watcher && make_ends(workers, own) ? ::fork() : -1;
  if (pid == 0) become_interpreter(command, own, watcher.get(), keeper, kind);
  if (pid < 0) {
    const int error = errno;
    ::send(kKeeperSocket, &error, sizeof error, MSG_NOSIGNAL);
    return;
  }
  ::setpgid(pid, pid);
  const auto end = static_cast<int>(::syscall(SYS_pidfd_open, pid, 0));
  all.push_back({pid, os::Descriptor(end), std::move(own[kLeash])});
  for (const os::Descriptor& one : workers)
    os::send_descriptor(kKeeperSocket, one.get(), std::as_bytes(std::span(&pid, 1)));
}

[[noreturn]] void keep_interpreters(const Kind& kind) {
  std::vector<KeptInterpreter> all;
  while (true) {
    std::vector<pollfd> waits{{kKeeperSocket, POLLIN, 0}};
    for (const KeptInterpreter& kept : all)
      waits.insert(waits.end(), {{kept.end.get(), POLLIN, 0}, {kept.leash.get(), POLLIN, 0}});
    if (::poll(waits.data(), waits.size(), -1) < 0) continue;
    for (std::ptrdiff_t k = std::ssize(all) - 1; k >= 0; --k) {
      if (waits[2 * k + 1].revents == 0 && waits[2 * k + 2].revents == 0) continue;
      end_interpreter(all[k]);
      all.erase(all.begin() + k);
    }
    if (waits.front().revents == 0) continue;
    std::string command(kMostCommandBytes, '\0');
    const ssize_t size = ::recv(kKeeperSocket, command.data(), command.size(), 0);
    if (size <= 0) break;
    command.resize(size);
    start_interpreter(kind.only_command.empty() ? command : kind.only_command, kind, all);
  }
  std::ranges::for_each(all, end_interpreter);
  ::_exit(0);
}

// `keep` never returns.
Status fork_keeper(int socket, int other_kept, const std::function<void()>& keep) {
  std::array<int, 2> pair{};
  if (::socketpair(AF_UNIX, SOCK_SEQPACKET, 0, pair.data()) != 0)
    return os::system_fault(errno, "make a keeper's socket");
  const os::Descriptor workers(pair[0]);
  const os::Descriptor keepers(pair[1]);
  const pid_t pid = ::fork();
  if (pid < 0 ||
      ::dup2((pid == 0 ? keepers : workers).get(), pid == 0 ? kKeeperSocket : socket) < 0)
    return os::system_fault(errno, "start a keeper");
  if (pid != 0) return {};
  for (int one = STDERR_FILENO + 1; one < kKeeperSocket; ++one)
    if (one != other_kept || one == pair[0]) ::close(one);
  ::close_range(kKeeperSocket + 1, ~0U, 0);
  ::setpgid(0, 0);                // It must outlive a signal to its node's group.
  std::signal(SIGXFSZ, SIG_IGN);  // A limit on the size of files also binds shared memory.
  ::prctl(PR_SET_CHILD_SUBREAPER, 1);
  ::prctl(PR_SET_NAME, "tarn-keeper");
  keep();
  ::_exit(1);
}

}  // namespace

Status start_keeper(bool confines, const os::Path& prefix,
                    const std::function<Status(const char*)>& wall_in) {
  return fork_keeper(kKeeperSocket, -1, [&] {
    std::string command(kMostCommandBytes + 4, '\0');
    if (::recv(kKeeperSocket, command.data(), kMostCommandBytes, MSG_PEEK) <= 0) return;
    const char* word = command.data();
    while (*word != 0) word += std::strlen(word) + 1;
    if (const Status walled = wall_in(word + 1); !walled.ok())
      return fmt::print(stderr, "{}\n", walled.message);
    keep_interpreters({confines, prefix / "lib/libtarn_watcher.so"});
  });
}

Status start_file_keeper(bool confines, const os::Path& prefix, int lender,
                         const std::function<Status()>& wall_in) {
  return fork_keeper(kFileKeeperSocket, lender, [&] {
    if (char first = 0; ::recv(kKeeperSocket, &first, 1, MSG_PEEK) <= 0) return;
    if (const Status walled = wall_in(); !walled.ok())
      return fmt::print(stderr, "{}\n", walled.message);
    if (::chdir("/") != 0) return;  // A user's code can write in the worker's folder.
    const std::string program = prefix / "bin/tarn-files";
    const std::vector<std::string> words{
        "LD_LIBRARY_PATH=" + (prefix / "lib").string(), "NCRCENV_IGNORE=1",
        // Fresh pages cost as much as decoding does.
        "MALLOC_MMAP_THRESHOLD_=268435456", "MALLOC_TRIM_THRESHOLD_=268435456", "", program,
        program, std::string(kFileCommand)};
    std::string command;
    for (const std::string& word : words) command += word + '\0';
    keep_interpreters({confines, "/dev/null", command});
  });
}

}  // namespace tarn::node
