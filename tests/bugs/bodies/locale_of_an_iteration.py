"""An iteration's uselocale is its own, also across a read of an element, and it may not leave it to the next."""

from _serial import holds

holds(
    r"""
#include <locale.h>
#include <cstdlib>

void test() {
  const Index size = 1 << 20;
  const auto ones = fresh<int>("ones", Domain(size));
  tarn::forall(ones.domain(), [=](Index k) { ones(k) = 1; });
  compare("iterations with another's locale", tarn::reduce(Domain(5000), tarn::sum, [=](Index k) {
    const locale_t before = uselocale(newlocale(LC_ALL_MASK, k % 2 ? "C.UTF-8" : "C", nullptr));
    const int one = ones(k * 791900 % size);
    const bool is_utf8 = MB_CUR_MAX > 1;
    freelocale(uselocale(before));
    return one * int(is_utf8 != k % 2);
  }), 0);
  fails("one that is left", "uselocale", [] {
    tarn::forall(Domain(9), [](Index) { uselocale(newlocale(LC_ALL_MASK, "C.UTF-8", nullptr)); });
  });
}
"""
)
