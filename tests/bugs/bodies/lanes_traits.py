"""In tarn::lanes, the standard traits of the function's number type are the number's."""

from _serial import check

check(
    r"""
void test() {
  const auto scaled = [](auto x) {
#ifdef CONTROL
    using T = double;
#else
    using T = decltype(x);
#endif
    return x * (1 + std::is_floating_point_v<T> + 2 * std::is_same_v<T, double> + 4 * std::is_signed_v<T>);
  };
  const auto out = fresh<double>("out", Domain(1200));
  tarn::forall(out.domain(), [=](Index k) { out(k) = tarn::lanes(scaled, double(k)); });
  compare("scaled", out.get(), [=](Index k) { return scaled(double(k)); });
}
""",
    may_refuse=False,
)
