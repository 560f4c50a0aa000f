// Gives Python its program's key for hashing, so that sets have the same order in both.
#include <dlfcn.h>
#include <sys/syscall.h>

#include <array>
#include <cstdlib>
#include <span>

#include "node/watcher/watcher.hpp"

namespace tarn::node::watcher {
namespace {

constexpr std::size_t kKeyBytes = 24;

// Python asks the kernel for that key as it starts. Gives whether this was that request.
bool gives_key(long address, std::size_t size) {
  static constinit std::atomic<bool> has_given = false;
  if (size != kKeyBytes || has_given) return false;
  auto* const key = static_cast<unsigned char*>(::dlsym(RTLD_DEFAULT, "_Py_HashSecret"));
  const char* digits = std::getenv("TARN_HASH_KEY");
  if (reinterpret_cast<long>(key) != address || digits == nullptr ||
      std::string_view(digits).size() != 2 * kKeyBytes)
    return false;
  for (unsigned char& byte : std::span(key, kKeyBytes)) {
    const std::array<char, 3> pair{digits[0], digits[1], 0};
    byte = std::strtoul(pair.data(), nullptr, 16);
    digits += 2;
  }
  return has_given = true;
}

using Call = long (*)(long, long, long, long, long, long, long);

Call usual_call() {
  static constinit std::atomic<void*> known = nullptr;
  if (known == nullptr) known = ::dlsym(RTLD_NEXT, "syscall");
  return reinterpret_cast<Call>(known.load());
}

// A signal's handler may be the first to need it.
[[gnu::constructor]] void find_usual_call() { usual_call(); }

}  // namespace

TARN_EXPORT(getrandom, return gives_key(a, b) ? b : TARN_NEXT(getrandom)(a, b, c, 0, 0))

// A Python that was built for a C library before 2.25 asks in this way, as conda's does.
[[gnu::visibility("default")]] long watched_syscall(long number, long a, long b, long c, long d,
                                                    long e, long f) __asm__("syscall");
long watched_syscall(long number, long a, long b, long c, long d, long e, long f) {
  return number == SYS_getrandom && gives_key(a, b) ? b : usual_call()(number, a, b, c, d, e, f);
}

}  // namespace tarn::node::watcher
