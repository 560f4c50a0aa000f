"""An index that is out of bounds ends the program, if it is in an OpenMP region of a serial body.

Expected: the loop fails, as a parallel one does.
Cause: no exception can leave a region. Going on with a made-up value would leave that in the program's variables.
"""

# Open bug: expected to fail.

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
}
""",
    "-fopenmp",
    may_be_serial=True,
)
