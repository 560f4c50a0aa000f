"""After a parallel loop that raises both EDOM and ERANGE, errno may hold the earlier one.

Promise: docs/guarantees.md, a body "computes what it would in a serial loop over the snapshot, or does not compile, or
fails its loop".
Cause: which came later is judged by runs of iterations, and not by the iteration that raised it.
"""

# Open bug: expected to fail.

from _serial import check

check(
    r"""
#include <cerrno>
#include <cmath>

void test() {
  const auto in = fresh<double>("in", Domain(60, 60).distributed(tarn::Distribution::block_cyclic, {20, 10}));
  const auto out = fresh<double>("out", in.domain());
  std::vector<int> found;
  for (Index trial = 0; trial < 40; ++trial) {
    std::vector values(3600, 1.0);
    values[trial * 71] = trial % 2 ? 0 : -1;
    values[trial * 71 + 45] = trial % 2 ? -1 : 0;
    in.put(values);
    errno = 0;
    tarn::forall(in.domain(), [=](Index y, Index x) {
      out(y, x) = std::log(+in(y, x));
#ifdef CONTROL
      if (errno == ENOMEM) out(y, x) = 0;  // A body that names errno runs serially.
#endif
    });
    found.push_back(int(errno));
  }
  compare("errno", found, [](Index trial) { return trial % 2 ? EDOM : ERANGE; });
}
""",
)
