"""errno is the last iteration's, also where calls are shipped and iterations wait, and flags are only those raised."""

from _serial import holds

holds(
    r"""
#include <xmmintrin.h>
#include <cerrno>
#include <cmath>

[[gnu::noipa]] int error_number() { return errno; }

void test() {
  constexpr Index n = 200000;
  const auto in = fresh<double>("in", Domain(n).distributed(tarn::Distribution::block_cyclic, {5000}));
  const auto place = [](Index k) { return k * 7919 % n; };
  for (Index trial = 0; trial < 6; ++trial) {
    std::vector values(n, 2.0);
    values[place(trial * 31013 + 5)] = trial % 2 ? 0 : -1;
    values[place(trial * 31013 + 6)] = trial % 2 ? -1 : 0;
    in.put(values);
    errno = 0;
    tarn::reduce(in.domain(), tarn::nanmax, [=](Index k) { return std::log(+in(place(k))); });
    compare("scattered", error_number(), trial % 2 ? EDOM : ERANGE);
    errno = 0;
    tarn::reduce(in.domain(), tarn::nanmax, [=](Index k) {
      return tarn::on(in(place(k)), [=] { return std::log(+in(place(k))); });
    });
    compare("calls", error_number(), trial % 2 ? EDOM : ERANGE);
  }
  for (const double shift : {5, 1}) {
    _MM_SET_EXCEPTION_STATE(0);
    tarn::reduce(in.domain(), tarn::max, [=](Index k) { return 1 / (in(place(k)) + shift); });
    compare("flags", _MM_GET_EXCEPTION_STATE() & ~_MM_EXCEPT_INEXACT, shift == 1 ? _MM_EXCEPT_DIV_ZERO : 0);
  }
}
""",
    env={"TARN_POLICY": "ship"},
)
