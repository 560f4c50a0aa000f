// Prints what a loop makes of a model of OpenBLAS, after one that doesn't call it.
#include <cstdio>
#include <tarn/tarn.hpp>

extern "C" void openblas_set_num_threads(int count);
extern "C" int product();

int main() try {
  const tarn::Domain<1> line{100};
  openblas_set_num_threads(3);
  const int expected = product();
  std::printf("%ld ", tarn::reduce(line, tarn::sum, [](tarn::Index i) { return i; }));
  const auto wrong = [=](tarn::Index) -> int { return product() != expected; };
  std::printf("%d wrong\n", static_cast<int>(tarn::reduce(line, tarn::sum, wrong)));
} catch (const tarn::Error& error) {
  std::puts(error.what());
}
