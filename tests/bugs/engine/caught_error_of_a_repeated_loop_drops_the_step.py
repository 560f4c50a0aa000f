"""A step that catches a failed loop loses all its work, or not, depending on how often the loop has run before.

Promise: docs/reference/steps.md, "If you catch the error of a loop or an inner step, the step goes on without those writes", which had no
exception in 0.3.0 (9c2dd48). "Repeated loops" on that page now excuses it.
What happens: each of 60 days is one `forall` in a `try`, and one day divides by a count of zero. If that is day 1, the `catch` runs and 59
days are saved. If it is day 50, that `forall` returns as if it had succeeded, no `catch` runs, and the step throws at its end with
nothing saved. The program can't tell beforehand, as Tarn decides by timing when a loop has "learnt its addresses". 0.3.0 saved 59 days.
Expected: one day skipped and 59 saved.
How often: always (3 of 3).
Cause: read. Deferral::add_if_proved in src/caller/library/deferral.cpp puts off a loop that can still crash, and Deferral::run_all keeps
the failure for the whole step.
"""

# Open bug: expected to fail.

from _bodies import account, program
from rig import Cluster, undecided, verdict

built = program(
    r"""
void test(const std::string& how) {
  const Index rows = 200, columns = 300;
  auto days = fresh<int>("days", Domain{rows, columns}), bad_day = fresh<int>("bad_day", Domain{rows, columns});
  tarn::forall(days.domain(), [=](Index y, Index x) { bad_day(y, x) = -1; });
  bad_day(150, 77) = how == "control" ? 1 : 50;
  int skipped = 0;
  try {
    tarn::step([&] {
      for (int day = 0; day < 60; ++day) {
        try {
          tarn::forall(days.domain(), [=](Index y, Index x) {
            days(y, x) = days(y, (x + 1) % columns) + 1 + day / (100 * (bad_day(y, x) - day));
          });
        } catch (const tarn::Error&) { ++skipped; }
      }
    });
  } catch (const tarn::Error&) { std::printf("the step threw; "); }
  std::printf("skipped %d, saved %d\n", skipped, +days(0, 0));
}
"""
)
cluster = Cluster(3)
RIGHT = "skipped 1, saved 59\n"
control = cluster.run(built, "control")
if control.stdout != RIGHT:
    undecided("with the bad day early, " + account(control))
done = cluster.run(built)
verdict(done.stdout == RIGHT, "with the bad day late, " + account(done))
