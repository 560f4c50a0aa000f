#include "node/priorities.hpp"

#include <fmt/format.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>

namespace tarn::node {

int niceness_of(ProgramClass program_class) {
  if (program_class == ProgramClass::kNormal) return 10;
  return program_class == ProgramClass::kReserved ? 5 : 19;
}

void make_nicer(pid_t process, int by) {
  const int least = std::min(::getpriority(PRIO_PROCESS, ::getpid()) + by, PRIO_MAX - 1);
  std::error_code gone;
  std::filesystem::directory_iterator thread(fmt::format("/proc/{}/task", process), gone);
  for (; thread != end(thread); thread.increment(gone)) {
    const id_t id = std::stoul(thread->path().filename());
    if (::getpriority(PRIO_PROCESS, id) < least) ::setpriority(PRIO_PROCESS, id, least);
    std::ifstream children(thread->path() / "children");
    for (pid_t child = 0; children >> child;) make_nicer(child, by);
  }
}

}  // namespace tarn::node
