// Keeps the runtime's arithmetic apart from that of the program whose thread it runs on.
#pragma once

#include <cfenv>

namespace tarn::exact {

// While it lives the modes are the default ones, and nothing traps. Then the thread's modes, traps
// and exception flags are as they were.
class OwnArithmetic {
 public:
  OwnArithmetic() {
    std::fegetenv(&programs_);
    std::fesetenv(FE_DFL_ENV);
  }
  OwnArithmetic(const OwnArithmetic&) = delete;
  OwnArithmetic& operator=(const OwnArithmetic&) = delete;
  ~OwnArithmetic() { std::fesetenv(&programs_); }

 private:
  std::fenv_t programs_{};
};

}  // namespace tarn::exact
