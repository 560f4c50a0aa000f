"""Under TARN_DEBUG, a loop that fails leaves statics as they were."""

from _serial import check

check(
    r"""
#include <stdexcept>

int visits;

void test() {
  try {
    tarn::forall(Domain(10), [](Index k) {
#ifndef CONTROL
      ++visits;
#endif
      if (k == 5) throw std::runtime_error("no data");
    });
  } catch (const tarn::Error&) {
  }
  compare("visits", visits, 0);
}
""",
    env={"TARN_DEBUG": "1"},
)
