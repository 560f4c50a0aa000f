"""In `main` and in every layout, functions of what is no constant in the call are the C library's."""

from _everywhere import holds_everywhere

holds_everywhere(
    r"""
#include <dlfcn.h>

template <class... Reals>
double from_library(const char* name, Reals... x) { return std::bit_cast<double (*)(Reals...)>(dlsym(RTLD_NEXT, name))(x...); }
static double base(Index k) { return 1 + 0.00137 * k; }
static double damping(double rate) { return std::tanh(rate); }

void test() {
  for (const char* text : {"2", "-1", "3"}) {
    const double y = std::atof(text);
    everywhere(text, 100000, [=](Index k) { return std::pow(base(k), y); }, [=](Index k) { return from_library("pow", base(k), y); });
  }
  everywhere("a helper's constant", 3000, [](Index) { return damping(0.7); }, [](Index) { return from_library("tanh", 0.7); });
}
"""
)
