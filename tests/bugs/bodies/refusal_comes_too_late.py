"""A body that reads a file by a relative path with `while (!file.eof())` hangs for ever, instead of failing.

Promise: docs/program/loops.md, a loop "fails if a body uses a relative path"; docs/guarantees.md, a body "computes what
it would in a serial loop over the snapshot, or does not compile, or fails its loop".
What happens: the file is in main's folder, so the plain loop works. In a worker the open fails and Tarn notes a
refusal, but lets the body go on. A stream that never opened never reaches its end. If the reader also appends to a
vector, the workers are killed for memory. Refused getenv and read go on with made-up results in the same way.
Expected: the error about the path.
How often: always.
Cause: caller/library/interposed.cpp, refuse, and Ambient::refuse only record an objection, which is heeded when the
iteration ends (BodyFibers::end_iteration).
"""

# Open bug: expected to fail.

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
