"""Code that is compiled with -fPIC, as a library's is, finds in `signgam` and `optind` what a plain loop would."""

from _serial import holds

holds(
    r"""
#include <getopt.h>
#include <cmath>

volatile double half = 0.5;
int sign_of_gamma(Index k) {
  [[maybe_unused]] const volatile double logarithm = lgamma(-half - k);
  return signgam;
}

void test() {
  const char* words[] = {"subject", "-a", "-b", "file"};
  while (getopt(4, const_cast<char**>(words), "ab") != -1) continue;
  compare("main's optind", optind, 3);
  compare("optind", tarn::reduce(Domain(40), tarn::min, [](Index) { return optind; }), 3);
  compare("main's sign", sign_of_gamma(0), -1);
  compare("the sign that main left", tarn::reduce(Domain(40), tarn::max, [](Index) { return signgam; }), -1);
  compare("signs", tarn::collect(Domain(4000), [](Index k) { return sign_of_gamma(k); }), [](Index k) { return k % 2 == 0 ? -1 : 1; });
  compare("the sign that the loop left", signgam, 1);
}
""",
    "-fPIC",
    may_be_serial=True,
)
