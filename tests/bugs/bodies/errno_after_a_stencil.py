"""After a stencil that raises both EDOM and ERANGE, errno may hold the earlier one.

Promise: docs/guarantees.md, a body "computes what it would in a serial loop over the snapshot, or does not compile, or
fails its loop".
Cause: which came later is judged by tiles. A test after each element would keep a sweep from being vectorised.
"""

# Open bug: expected to fail.

from _serial import check

check(
    r"""
#include <cerrno>
#include <cmath>

void test() {
  const auto in = fresh<double>("in", Domain(600, 600).distributed(tarn::Distribution::block, {200, 100}));
  const auto out = fresh<double>("out", in.domain());
  std::vector values(360000, 1.0);
  values[10 * 600 + 590] = -1;
  values[20 * 600 + 10] = 0;
  in.put(values);
  errno = 0;
#ifdef CONTROL
  tarn::forall(in.domain(), [=](Index y, Index x) { out(y, x) = std::log(+in(y, x)); });
#else
  const tarn::Stencil<2> shape(1, {tarn::Edge::clamp, tarn::Edge::clamp}, 1);
  tarn::stencil(out, shape, [](auto, auto v) { return std::log(v(0, 0)); }, in);
#endif
  compare("errno", errno, ERANGE);
}
""",
)
