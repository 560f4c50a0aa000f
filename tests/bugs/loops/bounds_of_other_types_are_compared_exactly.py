"""`lower_to` and `raise_to` ignore a value beyond the type's range that would not be kept, and refuse one that would."""

from rig import Cluster, program, verdict

built = program(
    r"""
#include <tarn/tarn.hpp>
#include <cstdio>
template <class T, class Bound>
void show(bool lowers, Bound bound) {
  tarn::remove("a");
  const auto a = tarn::create<T>("a", tarn::Domain{1});
  const auto limit = [=](tarn::Index) { lowers ? a(0).lower_to(bound) : a(0).raise_to(bound); };
  for (const bool in_body : {true, false}) {
    a(0) = 9;
    try {
      in_body ? tarn::forall(a.domain(), limit) : limit(0);
    } catch (const tarn::Error&) { std::printf("refused:"); }
    std::printf("%g ", static_cast<double>(a(0)));
  }
}
int main() {
  show<std::int16_t>(true, 65536 + 3), show<std::int16_t>(false, -65536 + 20), show<std::uint8_t>(false, -1);
  show<std::int64_t>(true, ~0UL), show<std::int32_t>(true, HUGE_VAL), show<std::int32_t>(true, 4.5), show<float>(false, 1e30);
  show<std::uint8_t>(true, -1), show<std::int8_t>(false, 200), show<std::int64_t>(false, 0x1p63), show<std::int32_t>(true, NAN);
}
"""
)
expected = [end for end in ["9"] * 5 + ["4", "1e+30"] + ["refused:9"] * 4 for _ in range(2)]
done = Cluster().run(built)
verdict(done.stdout.split() == expected, done.stdout + done.stderr)
