"""`pow` with an exponent that turns out to be 2 gives the C library's result."""

# Open bug: expected to fail.

from _bodies import account, program
from rig import Cluster, verdict

built = program(
    r"""
#include <dlfcn.h>
volatile double exponent = 2;
void test(const std::string&) {
  const auto plain = reinterpret_cast<double (*)(double, double)>(dlsym(RTLD_DEFAULT, "pow"));
  int unlike = 0;
  for (int k = 0; k < 100000; ++k) unlike += std::pow(k * 0.7, exponent) != plain(k * 0.7, exponent);
  std::printf("%d", unlike);
}
"""
)
done = Cluster(3).run(built)
verdict(done.stdout == "0", account(done))
