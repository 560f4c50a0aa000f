"""A body that uses std::regex compiles in good time, and gives the plain loop's values."""

from _serial import check

check(
    r"""
#include <regex>

double is_station(Index k) { return std::regex_match(std::to_string(k), std::regex("[1-3]7?")); }

void test() {
#ifdef CONTROL
  compare("nothing", 0, 0);
#else
  compare("matches", tarn::collect(Domain(100), [](Index k) { return is_station(k); }), is_station);
#endif
}
""",
    may_refuse=False,
)
