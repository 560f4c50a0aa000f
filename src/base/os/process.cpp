#include "base/os/process.hpp"

#include <fcntl.h>
#include <sched.h>
#include <spawn.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>
#include <array>

#include <algorithm>
#include <cerrno>
#include <cmath>
#include <csignal>
#include <cstring>
#include <ctime>
#include <fstream>

#include "base/os/control_groups.hpp"

namespace tarn::os {
namespace {

std::vector<char*> c_strings(const std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (const std::string& string : strings) pointers.push_back(const_cast<char*>(string.c_str()));
  pointers.push_back(nullptr);
  return pointers;
}

// Each source is first copied above all the targets, so that placing one can't overwrite another.
Result<std::vector<Descriptor>> copies_above_targets(const std::vector<int>& sources) {
  const auto null_device = open("/dev/null", O_RDWR);
  if (!null_device.ok()) return null_device.status();
  std::vector<Descriptor> copies;
  for (const int source : sources) {
    copies.emplace_back(::fcntl(source == kNullDevice ? null_device->get() : source,
                                F_DUPFD_CLOEXEC, static_cast<int>(sources.size())));
    if (!copies.back()) return system_fault(errno, "copy a file descriptor");
  }
  return copies;
}

}  // namespace

Result<pid_t> spawn(const Launch& launch) {
  const auto sources = copies_above_targets(launch.descriptors);
  if (!sources.ok()) return sources.status();
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  int target = 0;
  for (const Descriptor& source : *sources) {
    posix_spawn_file_actions_adddup2(&actions, source.get(), target++);
  }
  posix_spawn_file_actions_addclosefrom_np(&actions, target);
  if (!launch.folder.empty()) posix_spawn_file_actions_addchdir_np(&actions, launch.folder.c_str());

  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF |
                                            (launch.own_session ? POSIX_SPAWN_SETSID : 0));

  const auto arguments = c_strings(launch.arguments);
  const auto variables = launch.environment ? c_strings(*launch.environment) : std::vector<char*>{};
  pid_t child = 0;
  const int error = posix_spawnp(&child, arguments[0], &actions, &attributes, arguments.data(),
                                 launch.environment ? variables.data() : environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) return system_fault(error, "run " + launch.arguments[0]);
  return child;
}

Status become(const std::vector<std::string>& arguments) {
  const auto pointers = c_strings(arguments);
  ::execvp(pointers[0], pointers.data());
  const int error = errno;
  return system_fault(error, "run " + arguments[0]);
}

bool die_with(pid_t parent) {
  return ::prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && ::getppid() == parent;
}

std::string describe_end(int wait_status) {
  if (WIFEXITED(wait_status)) return fmt::format("exited with code {}", WEXITSTATUS(wait_status));
  const int number = WTERMSIG(wait_status);
  return fmt::format("was killed by signal {} ({})", number, ::strsignal(number));
}

std::string describe_address_limit() {
  rlimit limit{};
  if (::getrlimit(RLIMIT_AS, &limit) != 0 || limit.rlim_cur == RLIM_INFINITY) return {};
  return fmt::format(" (its node's `ulimit -v` of {} MiB may be too low)", limit.rlim_cur >> 20);
}

Path install_prefix() {
  return std::filesystem::read_symlink("/proc/self/exe").parent_path().parent_path();
}

std::vector<int> allowed_cores() {
  cpu_set_t allowed;
  const bool known = ::sched_getaffinity(0, sizeof allowed, &allowed) == 0;
  const long count = known ? CPU_SETSIZE : ::sysconf(_SC_NPROCESSORS_ONLN);
  std::vector<int> cores;
  for (int core = 0; core < count; ++core)
    if (!known || CPU_ISSET(core, &allowed)) cores.push_back(core);
  return cores;
}

void keep_to_cores(std::span<const int> cores, pid_t thread) {
  cpu_set_t allowed;
  CPU_ZERO(&allowed);
  for (const int core : cores) CPU_SET(core, &allowed);
  ::sched_setaffinity(thread, sizeof allowed, &allowed);  // If this fails, only time is lost.
}

std::vector<pid_t> threads_under(pid_t process) {
  std::vector<pid_t> threads;
  std::error_code gone;
  std::filesystem::directory_iterator thread(fmt::format("/proc/{}/task", process), gone);
  for (; thread != end(thread); thread.increment(gone)) {
    threads.push_back(std::stoi(thread->path().filename()));
    std::ifstream children(thread->path() / "children");
    for (pid_t child = 0; children >> child;)
      std::ranges::copy(threads_under(child), std::back_inserter(threads));
  }
  return threads;
}

std::uint32_t available_cores() {
  std::uint64_t cores = allowed_cores().size();
  if (const auto quota = processor_quota())
    cores = std::min(cores, static_cast<std::uint64_t>(std::ceil(quota->cores)));
  return std::max<std::uint64_t>(cores, 1);
}

std::uint64_t available_memory() {
  const std::uint64_t bytes = ::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE);
  return std::min(bytes, memory_limit().value_or(bytes));
}

namespace {

std::uint64_t private_memory_in(int statm) {
  std::array<char, 128> text{};
  if (::pread(statm, text.data(), text.size() - 1, 0) <= 0) return 0;
  char* next = text.data();
  std::array<std::uint64_t, 3> pages{};
  for (std::uint64_t& count : pages) count = std::strtoull(next, &next, 10);
  const auto [mapped, resident, shared] = pages;
  return (resident - std::min(resident, shared)) * ::sysconf(_SC_PAGESIZE);
}

int open_statm(pid_t process) {
  return ::open(fmt::format("/proc/{}/statm", process).c_str(), O_RDONLY | O_CLOEXEC);
}

}  // namespace

std::uint64_t own_private_memory() {
  static const int kStatm = open_statm(::getpid());
  return kStatm < 0 ? private_memory(::getpid()) : private_memory_in(kStatm);
}

std::uint64_t private_memory(pid_t process) {
  return private_memory_in(Descriptor(open_statm(process)).get());
}

Descendants descendants_of(pid_t process) {
  Descendants all;
  std::ifstream children(fmt::format("/proc/{0}/task/{0}/children", process));
  for (pid_t child = 0; children >> child;) {
    const Descendants own = descendants_of(child);
    all.bytes += std::max(private_memory(child), own.bytes);
    std::error_code gone;
    const auto links = std::filesystem::hard_link_count(fmt::format("/proc/{}/task", child), gone);
    all.threads += own.threads + (gone ? 0 : links - 2);
  }
  return all;
}

double processor_seconds(pid_t process) {
  clockid_t clock = 0;
  timespec used{};
  if (::clock_getcpuclockid(process, &clock) != 0 || ::clock_gettime(clock, &used) != 0) return 0;
  return static_cast<double>(used.tv_sec) + static_cast<double>(used.tv_nsec) * 1e-9;
}

namespace {

// The letter that proc(5) gives, or a space if the thread is gone.
char state_of(const Path& thread) {
  std::string facts;
  std::getline(std::ifstream(thread / "stat"), facts, '\0');
  const std::size_t name_end = facts.rfind(") ");
  return name_end != std::string::npos ? facts[name_end + 2] : ' ';
}

}  // namespace

bool is_runnable(pid_t process) {
  std::error_code error;
  std::filesystem::directory_iterator thread(fmt::format("/proc/{}/task", process), error);
  for (; thread != end(thread); thread.increment(error)) {
    if (state_of(thread->path()) == 'R') return true;
  }
  return false;
}

bool is_paused(pid_t process) {
  const char state = state_of(fmt::format("/proc/{}", process));
  return state == 'T' || state == 't';
}

bool has_paused_descendant(pid_t process) {
  std::ifstream children(fmt::format("/proc/{0}/task/{0}/children", process));
  for (pid_t child = 0; children >> child;)
    if (is_paused(child) || has_paused_descendant(child)) return true;
  return false;
}

Status check_spare_descriptors() {
  constexpr std::size_t kFew = 8;
  std::array<Descriptor, kFew> spare;
  for (Descriptor& descriptor : spare) {
    descriptor = Descriptor(::open("/", O_PATH | O_CLOEXEC));
    if (descriptor || errno != EMFILE) continue;
    rlimit limit{};
    ::getrlimit(RLIMIT_NOFILE, &limit);
    return fault(
        Code::kLimit,
        "this program has run out of file descriptors, of which it may have {}. Close some "
        "of its open files, or raise the limit with `ulimit -n`",
        limit.rlim_cur);
  }
  return {};
}

void allow_many_files() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

Result<Finished> run(std::vector<std::string> arguments, int stream, const Listening& listening) {
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) return system_fault(errno, "make a pipe");
  Descriptor output(ends[0]);
  Launch launch{.arguments = std::move(arguments),
                .descriptors = {STDIN_FILENO, STDOUT_FILENO,
                                listening.is_quiet ? kNullDevice : STDERR_FILENO}};
  launch.descriptors.at(stream) = ends[1];
  const Result<pid_t> child = spawn(launch);
  ::close(ends[1]);
  if (!child.ok()) return child.status();
  Finished finished;
  std::array<char, 4096> part{};
  for (ssize_t size = 0; (size = ::read(output.get(), part.data(), part.size())) > 0;) {
    finished.output.append(part.data(), size);
    if (listening.goes_on && !listening.goes_on(finished.output)) break;
  }
  output = {};
  int status = -1;
  ::waitpid(*child, &status, 0);
  finished.succeeded = status == 0;
  return finished;
}

}  // namespace tarn::os
