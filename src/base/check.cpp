#include "base/check.hpp"

#include <fmt/core.h>

#include <cstdlib>

namespace tarn {

void invariant_broken(const char* condition, const char* file, int line) {
  fmt::print(stderr, "tarn: internal error at {}:{}: expected {}\n", file, line, condition);
  std::abort();
}

}  // namespace tarn
