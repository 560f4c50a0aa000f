// The C++ side of rates.py: one bulk write and one bulk read of the same field. Prints their
// seconds.

#include <chrono>
#include <cmath>
#include <cstdio>
#include <tarn/tarn.hpp>

namespace {

template <class Work>
double seconds_of(const Work& work) {
  const auto start = std::chrono::steady_clock::now();
  work();
  return std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count();
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 2) return std::fputs("usage: bench-python MAPS\n", stderr), 2;
  const auto array = tarn::create<float>("rates", tarn::Domain(std::stol(argv[1]), 512, 512));
  std::vector<float> values(array.domain().size());
  for (std::size_t k = 0; k < values.size(); ++k)
    values[k] = static_cast<float>(std::sin(k * 1e-3));
  tarn::forall(array.domain(), [](auto...) {});  // Starts the workers.
  const double write = seconds_of([&] { array.put(values); });
  std::vector<float> found;
  const double read = seconds_of([&] { found = array.get(); });
  tarn::remove("rates");
  std::printf("%f %f\n", write, read);
  return found == values ? 0 : 1;
}
