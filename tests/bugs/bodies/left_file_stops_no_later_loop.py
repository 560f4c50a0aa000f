"""A loop that uses no file is parallel, though an earlier one left a file from mkstemp."""

from _serial import check

check(
    r"""
#include <unistd.h>
#include <set>
void test() {
  const auto line = Domain(30).distributed(tarn::Distribution::block, {10});
  const auto scratch = [=](Index failing) {
    tarn::forall(line, [=](Index k) {
      std::string made = std::string(std::getenv("TMPDIR")) + "/madeXXXXXX";
      close(mkstemp(made.data()));
      if (k == failing) throw std::runtime_error("bad input");
      unlink(made.c_str());
    });
  };
#ifdef CONTROL
  scratch(-1);
#else
  fails("the loop that throws", "bad input", [=] { scratch(15); });
#endif
  for (int again = 0; again < 3; ++again) {
    const auto workers = tarn::collect(line, [](Index) { return getpid(); });
    compare("workers of a later loop", std::set(workers.begin(), workers.end()).size(), 3);
  }
}
""",
    may_refuse=False,
)
