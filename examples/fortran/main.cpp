// Calls Fortran from a body. Build it with: tarn c++ physics.f90 main.cpp -o vapour
// Usage: vapour [ROWS [TABLE_ENTRIES [KELVIN_AT_THE_EQUATOR]]]
#include <cstdio>
#include <string>
#include <tarn/tarn.hpp>

extern "C" {
void make_table(int entries);
double saturation(double kelvin);
}

int main(int count, char** arguments) try {
  using tarn::Index;
  const Index rows = count > 1 ? std::stol(arguments[1]) : 180;
  make_table(count > 2 ? std::stoi(arguments[2]) : 1300);
  const double equator = count > 3 ? std::stod(arguments[3]) : 303;

  const tarn::Domain grid{rows, 2 * rows};
  const double total = tarn::reduce(grid, tarn::sum, [=](Index y, Index /*x*/) {
    const double north = 2.0 * static_cast<double>(y) / static_cast<double>(rows) - 1;
    return saturation(equator - 50 * north * north);
  });
  std::printf("mean %.3f Pa\n", total / static_cast<double>(2 * rows * rows));
} catch (const tarn::Error& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
