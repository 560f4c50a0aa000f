"""With no fault, a step of two ordinary loops always fails with "its workers keep ending".

Promise: docs/reference/bodies.md, "A body that writes one [a global] makes the loop serial, and `main` sees the changes. A body may declare
a `static` constant". docs/guarantees.md: "a connected program gets no error from a fault other than `Conflict`".
What happens: the first loop of a step uses a global `std::vector` as scratch space. The second has a `static const std::vector` of weights.
A worker exits with code 1 in every try, and the step throws and saves nothing. Outside a step, both loops are right.
Expected: 2.
How often: always (3 of 3).
Cause: read. Installation::mirror in src/process_state/globals/apply.cpp calls _Exit if a block that the caller has taken over from one worker
lies where this worker has one of its own, and counts on a new worker being free of that. But each new worker first replays the step's first
loop, which allocates there again.
"""

# Open bug: expected to fail.

from _bodies import account, program
from rig import Cluster, undecided, verdict

built = program(
    r"""
std::vector<double> work;
void test(const std::string& how) {
  auto a = fresh<double>("a", Domain{100, 200});
  const auto advance = [&] {
    tarn::forall(a.domain(), [=](Index y, Index x) {
      work.assign(5, a(y, x));
      a(y, x) = work[x % 5] + 1;
    });
    tarn::forall(a.domain(), [=](Index y, Index x) {
      static const std::vector<double> weights(5, 1.0);
      a(y, x) += weights[x % 5];
    });
  };
  try {
    how == "control" ? advance() : void(tarn::step(advance));
  } catch (const tarn::Error& error) { show(error); }
  std::printf("%g", +a(5, 5));
}
"""
)
cluster = Cluster(3)
control = cluster.run(built, "control")
if control.stdout != "2":
    undecided("outside a step, " + account(control))
done = cluster.run(built)
verdict(done.stdout == "2", account(done))
