"""A stencil whose body searches beyond its radius hangs for ever, instead of throwing.

Promise: docs/program/stencils.md, "an offset beyond the radius ... throws `tarn::Error`, and writes nothing", and
offsets "may be computed".
What happens: the body looks east for the nearest land, which is at most 199 cells away, with a radius of 8. Offsets
beyond 64 are replaced by 0, so the search reads its own sea cell again and again.
Expected: the error that the body reached beyond the radius.
How often: always.
Cause: include/tarn/stencil.hpp, Neighbourhood::noted, gives the body a made-up value, and the reach is looked at only
after the whole box has been swept (worker/stencil/wave.cpp, Wave::compute).
"""

# Open bug: expected to fail.

from _serial import check

check(
    r"""
#ifdef CONTROL
constexpr Index kBetweenCoasts = 8;
#else
constexpr Index kBetweenCoasts = 200;
#endif

void test() {
  const auto sea = fresh<int>("sea", Domain(200000));
  tarn::forall(sea.domain(), [=](Index x) { sea(x) = x % kBetweenCoasts != 0; });
  tarn::stencil(sea, tarn::Stencil<1>(8, {tarn::Edge::wrap}), [](auto is_sea) {
    int distance = 0;
    while (is_sea(distance)) ++distance;
    return distance;
  });
  compare("distances to land", sea.get(), [](Index x) { return int((kBetweenCoasts - x % kBetweenCoasts) % kBetweenCoasts); });
}
""",
    limit=25,
)
