"""A loop is serial if its body reaches a system call or a read of the flags in assembly, and only then."""

from _serial import holds

holds(
    r"""
#include <sys/syscall.h>
#include <unistd.h>
#include <xmmintrin.h>
#include <thread>

long own_process() {
  long result = SYS_getpid;
  asm volatile("syscall" : "+a"(result) : : "rcx", "r11", "memory");
  return result;
}
[[gnu::target("avx")]] long flags_by_vex() { return _mm_getcsr() & _MM_EXCEPT_OVERFLOW; }
// The constant has the bytes of SYSCALL and of STMXCSR.
[[gnu::noipa]] long constant() { return 0x18ae0f050f; }
volatile double large = 1e308;

void test() {
  const auto out = fresh<long>("out", Domain(1000));
  const long process = getpid();
  const auto parallel = [=] {
    allow_serial("");
    tarn::forall(out.domain(), [=](Index k) { out(k) = k < 0 ? own_process() : constant(); });
    compare("assembly that no body reaches", out.get(), [](Index) { return constant(); });
    allow_serial("in assembly");
  };
  parallel();
  tarn::forall(out.domain(), [=](Index k) { out(k) = k == 700 ? own_process() : process; });
  compare("a system call in one iteration", out.get(), [=](Index) { return process; });
  tarn::forall(Domain(3), [=](Index k) {
    long found = 0;
    std::thread([&] { found = own_process(); }).join();
    out(k) = -found;
  });
  compare("one on a body's thread", out(2), -process);
  _MM_SET_EXCEPTION_STATE(0);
  large = large * 10;
  for (int run = 0; run < 2; ++run) {
    tarn::forall(out.domain(), [=](Index k) { out(k) = flags_by_vex() + run; });
    compare("flags", out.get(), [=](Index) { return long{_MM_EXCEPT_OVERFLOW} + run; });
  }
  parallel();
}
"""
)
