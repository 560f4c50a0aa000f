"""collect does not compile for a body that returns a pointer or a view."""

from _serial import check

check(
    r"""
#include <string_view>

void test() {
  const std::vector<std::string> names{"Mauna Loa Observatory, Hawaii", "Kennaook / Cape Grim, Tasmania"};
  const auto picked = tarn::collect(Domain(2), [](Index k, const std::vector<std::string>& all) {
#ifdef CONTROL
    return std::array{all[k][0]};
#else
    return std::string_view(all[k]);
#endif
  }, names);
  compare("first letters", std::vector{picked[0][0], picked[1][0]}, [&](Index k) { return names[k][0]; });
}
"""
)
