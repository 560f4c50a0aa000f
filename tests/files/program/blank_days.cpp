// Adds a day to an array, and writes nothing in it.
#include <tarn/tarn.hpp>

int main(int /*count*/, char** words) {
  tarn::extend<float, 2>(words[1], 1, [](const auto&, tarn::Index) {});
}
