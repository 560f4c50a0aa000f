#include "worker/execute/guard_page.hpp"

#include <sys/mman.h>
#include <ucontext.h>

#include <atomic>
#include <cstdint>

#include "base/check.hpp"
#include "tarn/detail/planned.hpp"

namespace tarn::worker {
namespace {

constexpr std::size_t kGuardBytes = 4096;
static_assert(2 * detail::planned::kMostStateWords * sizeof(detail::planned::StateWord) <=
              kGuardBytes);

std::atomic<const void*> mapped = nullptr;
[[gnu::tls_model("initial-exec")]] constinit thread_local std::atomic<std::uintptr_t>
    latest_guard_fault = 0;

}  // namespace

const void* guard_page() {
  static const void* const kPage = mapped =
      mmap(nullptr, kGuardBytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  TARN_CHECK(kPage != MAP_FAILED);
  return kPage;
}

std::uintptr_t take_guard_fault() { return latest_guard_fault.exchange(0); }

// Only x86-64 has the versions that load from it.
bool absorb_guard_fault([[maybe_unused]] const void* address,
                        [[maybe_unused]] void* signal_context) {
#ifdef __x86_64__
  const auto page = reinterpret_cast<std::uintptr_t>(mapped.load());
  if (page == 0 || reinterpret_cast<std::uintptr_t>(address) - page >= kGuardBytes) return false;
  latest_guard_fault = reinterpret_cast<std::uintptr_t>(address);
  greg_t* registers = static_cast<ucontext_t*>(signal_context)->uc_mcontext.gregs;
  registers[REG_RSP] = (registers[REG_RSP] & -16) - 8;  // As a call would leave it.
  registers[REG_RIP] = reinterpret_cast<greg_t>(&detail::leave_window);
  return true;
#else
  return false;
#endif
}

}  // namespace tarn::worker
