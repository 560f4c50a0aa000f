"""A refusal ends its iteration, which might never end with the made-up result of the call."""

from _serial import check
from rig import SCRATCH

(SCRATCH / "weights.txt").write_text("1 2 3 4\n")

check(
    r"""
#include <fstream>

double total_weight() {
  std::ifstream file("weights.txt");
  double total = 0;
  while (!file.eof()) {
    double weight = 0;
    file >> weight;
    total += weight;
  }
  return total;
}

void test() {
  const auto out = fresh<double>("out", Domain(10));
#ifdef CONTROL
  tarn::forall(out.domain(), [=, total = total_weight()](Index k) { out(k) = k / total; });
#else
  tarn::forall(out.domain(), [=](Index k) { out(k) = k / total_weight(); });
#endif
  compare("shares", out.get(), [](Index k) { return k / 10.0; });
}
""",
    limit=25,
)
