"""Exception flags that main clears and tests without a call show what the loop raised."""

from _serial import check

check(
    r"""
#include <xmmintrin.h>
#include <cfenv>

void test() {
  const auto depth = fresh<double>("depth", Domain(1000));
#ifdef CONTROL
  std::feclearexcept(FE_DIVBYZERO);
#else
  _MM_SET_EXCEPTION_STATE(0);
#endif
  tarn::forall(depth.domain(), [=](Index k) { depth(k) = 1 / depth(k); });
#ifdef CONTROL
  compare("a division by zero is flagged", std::fetestexcept(FE_DIVBYZERO) != 0, true);
#else
  compare("a division by zero is flagged", (_MM_GET_EXCEPTION_STATE() & _MM_EXCEPT_DIV_ZERO) != 0, true);
#endif
}
"""
)
