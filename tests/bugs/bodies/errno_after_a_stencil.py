"""After a stencil that raises both EDOM and ERANGE, errno holds the later one."""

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
