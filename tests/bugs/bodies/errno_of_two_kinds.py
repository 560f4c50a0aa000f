"""After a parallel loop that raises both EDOM and ERANGE, errno holds the later one."""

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
