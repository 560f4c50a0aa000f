// A capture that remembers its last argument. Threads that shared it would get each other's values.
#include <cmath>
#include <cstdio>
#include <tarn/tarn.hpp>

namespace {

struct Roots {
  mutable tarn::Index last = 0;
  mutable double root = 0;

  double of(tarn::Index number) const {
    if (std::exchange(last, number) != number) root = std::sqrt(number);
    return root;
  }
};

}  // namespace

int main() {
  const Roots roots;
  std::printf("%g\n", tarn::reduce(tarn::Domain(1000), tarn::sum,
                                   [=](tarn::Index k) { return roots.of(k / 4); }));
}
