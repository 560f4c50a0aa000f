"""Under TARN_DEBUG, a loop that is run again after a conflict changes statics once."""

from _serial import holds

holds(
    r"""
#include <sys/stat.h>

#include <cstdlib>

int visits;

void test() {
  if (std::getenv("RIVAL")) return void(tarn::open<long, 1>("a")(0) = 100);
  const auto a = fresh<long>("a", Domain(4));
  tarn::forall(a.domain(), [=](Index k) {
    ++visits;
    a(k) = a(0) + visits;
    if (k == 3 && mkdir("tried", 0700) == 0 && std::system("RIVAL=1 ./subject") != 0) std::abort();
  });
  compare("visits", visits, 4);
  compare("a", a.get(), [](Index k) { return 101 + k; });
}
""",
    env={"TARN_DEBUG": "1"},
)
