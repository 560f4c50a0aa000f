"""If a body hands its array accesses to a pool of `main`'s, the loop saves wrong values, and a failed loop is saved in part.

Promise: docs/guarantees.md, "a loop is saved whole or not at all", and "Any `Error` but `OutcomeUnknown` means that nothing was written".
docs/reference/bodies.md: the loop is serial if a body "hands work to one of `main`'s" threads, and "still reads the values from before
the loop"; it fails if a body "uses an array from a thread that is not OpenMP's".
What happens: each iteration has the pool do `a(i + 1) = a(i) + 1` on an array of ones, and waits. After 2 s the loop gives up its locks, and
each access takes effect by itself. The loop succeeds with 1 2 3 ... 11 for 1 2 2 ... 2. If iteration 7 throws, the error says "It has
written nothing", but seven writes are saved. Release 0.3.0 (9c2dd48) refused both loops, and wrote nothing.
Expected: 1 2 2 ... 2, or an error with all ones.
How often: always (3 of 3).
Cause: read. LocalLoop::run_body in src/caller/library/local_loop.cpp refuses only threads that the body started. A thread of `main`'s passes
for an independent caller, and SerialWatch (own_locks.cpp) even drops the loop's locks to let it write.
"""

# Open bug: expected to fail.

from _bodies import POOL, account, program
from rig import Cluster, undecided, verdict

built = program(
    POOL
    + r"""
void test(const std::string& how) {
  if (how != "control") pool = new Pool;
  for (const Index bad : {-1, 7}) {
    auto a = fresh<int>("a", Domain{11});
    a.put(std::vector<int>(11, 1));
    try {
      tarn::forall(Domain{10}, [=](Index i) {
        if (i == bad) throw std::runtime_error("a bad column");
        submit([=] { a(i + 1) = a(i) + 1; });
      });
      std::printf("saved");
    } catch (const tarn::Error&) { std::printf("error"); }
    for (const int value : a.get()) std::printf(" %d", value);
    std::puts("");
  }
}
"""
)
SAVED, FAILED = "saved 1" + " 2" * 10, "error" + " 1" * 11
cluster = Cluster(3)
control = cluster.run(built, "control")
if control.stdout.splitlines() != [SAVED, FAILED]:
    undecided("without the pool, " + account(control))
done = cluster.run(built)
verdict(done.stdout.splitlines() in ([SAVED, FAILED], [FAILED, FAILED]), account(done))
