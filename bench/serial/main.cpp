// Times loops that must run serially, on the cluster that TARN_CLUSTER names or on one of its own.
// Each runs four times. The first has to find out that it is serial.
#include <array>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <numeric>
#include <tarn/tarn.hpp>

namespace {

using tarn::Index;

constexpr Index kSize = 10'000'000;

Index visits = 0;
std::array<Index, 16> scratch;

[[gnu::noipa]] Index through_scratch(Index value) {
  scratch.fill(value);
  return std::reduce(scratch.begin(), scratch.end());
}

// `loop` gives whether its answer is right.
void measure(const char* name, auto loop) {
  std::printf("%-26s", name);
  for (int round = 0; round < 4; ++round) {
    visits = 0;
    const auto began = std::chrono::steady_clock::now();
    if (!loop()) std::abort();
    const std::chrono::duration<double> took = std::chrono::steady_clock::now() - began;
    std::printf(" %7.3f", took.count());
  }
  std::puts(" s");
}

}  // namespace

int main() {
  tarn::remove("bench/serial");
  const auto a = tarn::create<Index>("bench/serial", tarn::Domain(kSize));
  measure("no array", [] {
    return tarn::reduce(tarn::Domain(kSize), tarn::max, [](Index) { return ++visits; }) == kSize;
  });
  measure("assignments", [=] {
    tarn::forall(a.domain(), [=](Index k) { a(k) = visits++; });
    return a(kSize - 1) == kSize - 1;
  });
  measure("reads", [=] {
    return tarn::reduce(a.domain(), tarn::max, [=](Index k) { return a(k) ^ visits++; }) == 0;
  });
  measure("1,000,000 scattered reads", [=] {
    return tarn::reduce(tarn::Domain(1'000'000), tarn::max, [=](Index) {
             const Index at = visits++ * 7'654'321 % kSize;
             return a(at) ^ at;
           }) == 0;
  });
  measure("scratch space", [=] {
    return tarn::reduce(a.domain(), tarn::max,
                        [=](Index k) { return through_scratch(a(k)) ^ (16 * k); }) == 0;
  });
  measure("50 loops of 10", [=] {
    for (int loop = 0; loop < 50; ++loop)
      tarn::forall(tarn::Domain(10), [=](Index k) { a(k) = ++visits; });
    return a(9) == 500;
  });
  tarn::remove("bench/serial");
}
