"""An index that is out of bounds in an OpenMP region of a serial body fails the loop, and the program goes on."""

from _serial import holds

holds(
    r"""
#include <unistd.h>
int visits;  // Only the program can run a body that counts in this and asks for its process.
void test() {
  const auto a = fresh<long>("a", Domain(8));
  const auto shift = [=](int by) {
    tarn::forall(Domain(2), [=](Index) {
      visits += getpid() > 0;
#pragma omp parallel for num_threads(2)
      for (int k = 0; k < 8; ++k) a(k) = a(k + by);
    });
  };
  fails("a bad index on a worker", "out of bounds", [=] { shift(1); });
  compare("iterations that count", visits, 0);
  shift(0);
  visits = 0;
  fails("a bad index in the program", "out of bounds", [=] { shift(1); });
  compare("iterations begun", visits, 1);
  fails("bad writes before a barrier", "out of bounds", [=] {
    tarn::forall(Domain(2), [=](Index) {
      ++visits, std::srand(1);
#pragma omp parallel num_threads(3)
      for (int round = 0; round < 2; ++round) {
#pragma omp for
        for (int k = 0; k < 8; ++k) a(k + 1) = 1, a(k - 1) += 1;
      }
    });
  });
  compare("the array", a.get(), [](Index) { return 0; });
}
""",
    "-fopenmp",
    may_be_serial=True,
)
