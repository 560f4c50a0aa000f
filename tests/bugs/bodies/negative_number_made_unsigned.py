"""A negative number that is converted to an unsigned integer wraps in every version of a body, as in `main`.

C++ leaves it undefined, but checksums do it, and AVX-512 has instructions that give all ones instead.
"""

from _serial import check

check(
    r"""
template <class Real, class Unsigned>
void wraps() {
  constexpr Index n = 100000;
  const auto a = fresh<Real>("a", Domain(n));
  a.put(std::vector<Real>(n, -7));
  const auto digit = [](Real x) { return static_cast<Unsigned>(x) & 15; };
  const Unsigned plain = digit(a(0));
  compare("a sum", tarn::reduce(a.domain(), tarn::sum, [=](Index k) { return digit(a(k)); }), n * plain);
  tarn::stencil(a, tarn::Stencil<1>(0, {}), [=](auto u) { return digit(u(0)); });
  compare("a stencil", a.get(), [=](Index) { return static_cast<Real>(plain); });
}

void test() {
#ifdef CONTROL
  wraps<double, std::int64_t>();
#else
  wraps<double, std::uint64_t>();
  wraps<double, std::uint32_t>();
  wraps<float, std::uint64_t>();
  wraps<float, std::uint32_t>();
#endif
}
""",
    may_refuse=False,
)
