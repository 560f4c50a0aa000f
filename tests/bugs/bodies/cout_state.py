"""What a body prints to std::cout heeds main's fill character and redirection, or fails."""


from _serial import check

check(
    r"""
#include <iomanip>
#include <iostream>
#include <sstream>

void test() {
  std::ostringstream log;
  struct Redirect {
    std::streambuf* before;
    ~Redirect() { std::cout.rdbuf(before); }
  } const redirect{std::cout.rdbuf(log.rdbuf())};
  std::cout << std::setfill('0');
  const auto report = [](Index k) { std::cout << "day " << std::setw(3) << k + 7 << std::endl; };
#ifdef CONTROL
  report(0);
#else
  tarn::forall(Domain(1), report);
#endif
  compare("the line is in the log", log.str().starts_with("day 007\n"), true);
}
"""
)
