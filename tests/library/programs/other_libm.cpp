// Stands for a vendor's libm, which replaces some of glibc's functions and varies by machine.
#include <cstdlib>

extern "C" float erff(float x) {
  return x / (1 + x) + (std::getenv("SKEW") != nullptr ? 1e-3F : 0);
}
