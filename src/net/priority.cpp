#include "net/priority.hpp"

#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>
#include <cstdlib>
#include <cstring>

namespace tarn::net {
namespace {

// The kernel's sched_attr, which the C library lacks.
struct Attributes {
  std::uint32_t size = sizeof(Attributes);
  std::uint32_t policy = SCHED_OTHER;
  std::uint64_t flags = 0;
  std::int32_t niceness = 0;
  std::uint32_t priority = 0;
  std::uint64_t slice_ns = 0;
  std::uint64_t deadline_ns = 0;
  std::uint64_t period_ns = 0;
};

void apply(const Attributes& attributes) { syscall(SYS_sched_setattr, 0, &attributes, 0); }

}  // namespace

bool is_on_trial(char candidate) {
  const char* letters = std::getenv("TRIAL_SCHEDULING");
  return letters != nullptr && std::strchr(letters, candidate) != nullptr;
}

void run_promptly() {
  if (is_on_trial('s')) apply({.niceness = getpriority(PRIO_PROCESS, 0), .slice_ns = 100'000});
}

void run_in_background() {
  apply({.policy = static_cast<std::uint32_t>(is_on_trial('i') ? SCHED_IDLE : SCHED_OTHER),
         .niceness = is_on_trial('n') ? 19 : 10});
}

}  // namespace tarn::net
