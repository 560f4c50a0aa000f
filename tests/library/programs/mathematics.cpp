// Compares a body's result with main's. Only the program's library calls libm.
#include <cstdio>
#include <tarn/tarn.hpp>

#include "statistics_library.hpp"

int main() {
  try {
    const float there = tarn::reduce(tarn::Domain{100}, tarn::max, [](tarn::Index i) {
      return probability_below(static_cast<float>(i) / 99);
    });
    std::puts(there == probability_below(1) ? "same" : "different");
  } catch (const tarn::Error& error) {
    std::puts(error.what());
  }
}
