"""A stencil's offset of INT64_MIN is refused."""

from _serial import check

check(
    r"""
#include <cstdint>

#ifdef CONTROL
Index offset = -2;
#else
Index offset = INT64_MIN;
#endif

void test() {
  const auto line = fresh<double>("line", Domain(100));
  bool refused = false;
  try {
    tarn::stencil(line, tarn::Stencil<1>(1, {tarn::Edge::clamp}, 1), [far = offset](auto u) { return u(far) + 1; });
  } catch (const tarn::Error&) {
    refused = true;
  }
  compare("refused", refused, true);
}
""",
)
