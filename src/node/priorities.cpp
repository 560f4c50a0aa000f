#include "node/priorities.hpp"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>

#include "base/os/process.hpp"

namespace tarn::node {

int niceness_of(ProgramClass program_class) {
  if (program_class == ProgramClass::kNormal) return 10;
  return program_class == ProgramClass::kReserved ? 5 : 19;
}

void make_nicer(pid_t process, int by) {
  const int least = std::min(::getpriority(PRIO_PROCESS, ::getpid()) + by, PRIO_MAX - 1);
  for (const id_t thread : os::threads_under(process))
    if (::getpriority(PRIO_PROCESS, thread) < least) ::setpriority(PRIO_PROCESS, thread, least);
}

}  // namespace tarn::node
