// Candidates for who gets a core first, chosen by the bits of TARN_X.
#pragma once
#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>
#include <cstdint>
#include <cstdlib>
namespace tarn::os {
inline int trial() { const char* x = std::getenv("TARN_X"); return x ? std::atoi(x) : 0; }
inline cpu_set_t worker_cores;
inline void set_slice(std::uint64_t ns, std::uint32_t policy = SCHED_OTHER) {
  struct { std::uint32_t size, policy; std::uint64_t flags; std::int32_t nice; std::uint32_t priority; std::uint64_t runtime, deadline, period; }
  attributes{48, policy, 0, getpriority(PRIO_PROCESS, 0), 0, ns, 0, 0};
  if (syscall(SYS_sched_setattr, 0, &attributes, 0) != 0) std::abort();
}
}
