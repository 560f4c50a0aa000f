"""A stencil whose body searches beyond its radius throws."""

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
