"""A body that makes a system call or reads the floating-point flags in assembly gets what a plain loop would, or fails."""

from _bodies import account, program
from rig import Cluster, verdict

built = program(
    r"""
#include <sys/syscall.h>
long finds_source() {
  long result = SYS_access;
  asm volatile("syscall" : "+a"(result) : "D"("program.cpp"), "S"(F_OK) : "rcx", "r11", "memory");
  return result == 0;
}
long has_overflowed() { return (__builtin_ia32_stmxcsr() & FE_OVERFLOW) != 0; }
template <long (*ask)()>
void count() try {
  std::printf("%ld ", tarn::reduce(Domain{10}, tarn::sum, [](Index) { return ask(); }));
} catch (const tarn::Error&) { std::printf("10 "); }
volatile double large = 1e308;
void test(const std::string&) {
  count<finds_source>();
  large = large * 10;
  count<has_overflowed>();
}
"""
)
done = Cluster(3).run(built)
verdict(done.stdout == "10 10 ", account(done))
