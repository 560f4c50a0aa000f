"""An index that is out of bounds in an OpenMP region of a serial body fails the loop, and the program goes on."""

from _serial import holds

holds(
    r"""
int visits;
void test() {
  const auto a = fresh<long>("a", Domain(8));
  fails("a bad index", "out of bounds", [=] {
    tarn::forall(Domain(2), [=](Index) {
      ++visits;
#pragma omp parallel for num_threads(2)
      for (int k = 0; k < 8; ++k) a(k) = a(k + 1);
    });
  });
  compare("iterations begun", visits, 1);
  fails("bad writes before a barrier", "out of bounds", [=] {
    tarn::forall(Domain(2), [=](Index) {
      ++visits;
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
