// Prints what bodies find in large tables, which the initialisers fill from the environment.
#include <cmath>
#include <cstdio>
#include <cstdlib>
#include <tarn/tarn.hpp>

namespace {

double setting(const char* name) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::atoi(text) : 0;
}

struct Filled {
  Filled() { values.fill(setting("STATIC") + 1); }
  std::array<double, 50'000> values{};
};

const std::vector<double> kMedium(10'000, setting("MEDIUM"));
const std::vector<double> kHuge(300'000, setting("HUGE"));
const Filled kStatic;

template <class Body>
double least(Body body) {
  return tarn::reduce(tarn::Domain{10'000}, tarn::min, body);
}

}  // namespace

int main() {
  using tarn::Index;
  tarn::step([] {
    std::printf("%g ", least([](Index i) { return std::sqrt(kMedium[i] * kMedium[i]); }));
    std::printf("%g ", least([](Index i) { return kHuge[i * 30]; }));
    std::printf("%g\n", least([](Index i) { return kStatic.values[10'000 + i] - 1; }));
  });
}
