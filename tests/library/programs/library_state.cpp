// Prints how many iterations get a wrong answer from a library that has state.
#include <cstdio>
#include <tarn/tarn.hpp>

#include "statistics_library.hpp"

int main() {
  using tarn::Index;
  constexpr Index kSize = 20'000;
  const auto line = tarn::Domain{kSize}.distributed(tarn::Distribution::block_cyclic, {64});
  const auto a = tarn::create<double>("a", line);
  tarn::forall(line, [=](Index i) { a(i) = i; });
  set_weight(3);
  const Index wrong = tarn::reduce(line, tarn::sum, [=](Index i) -> Index {
    const auto far = [=] { return tarn::on(a(kSize - 1 - i), [=] { return a(kSize - 1 - i); }); };
    return weighted_sum(i, far) != 3 * (kSize - 1);
  });
  std::printf("%ld wrong\n", wrong);
}
