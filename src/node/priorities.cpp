#include "node/priorities.hpp"

#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>

#include "base/os/process.hpp"

namespace tarn::node {

int niceness_of(ProgramClass program_class) {
  if (program_class == ProgramClass::kNormal) return trial('h') ? 16 : 10;
  return program_class == ProgramClass::kReserved ? 5 : 19;
}

bool trial(char letter) {
  static const char* const kLetters = std::getenv("TARN_TRIAL");
  return kLetters != nullptr && std::string_view(kLetters).find(letter) != std::string_view::npos;
}

static void set_slice(pid_t thread, std::uint64_t ns, std::uint64_t flags) {
  struct {
    std::uint32_t size, policy;
    std::uint64_t flags;
    std::int32_t nice;
    std::uint32_t priority;
    std::uint64_t runtime, deadline, period;
  } wish{48, 0, flags, ::getpriority(PRIO_PROCESS, thread), 0, ns, 0, 0};
  ::syscall(SYS_sched_setattr, thread, &wish, 0);
}

void lengthen_slices(pid_t process) {
  std::error_code gone;
  std::filesystem::directory_iterator thread(fmt::format("/proc/{}/task", process), gone);
  for (; thread != end(thread); thread.increment(gone))
    set_slice(std::stoi(thread->path().filename()), 4'000'000, 0);
}

void make_nicer(pid_t process, int by) {
  const int least = std::min(::getpriority(PRIO_PROCESS, ::getpid()) + by, PRIO_MAX - 1);
  for (const id_t thread : os::threads_under(process))
    if (::getpriority(PRIO_PROCESS, thread) < least) ::setpriority(PRIO_PROCESS, thread, least);
}

}  // namespace tarn::node
