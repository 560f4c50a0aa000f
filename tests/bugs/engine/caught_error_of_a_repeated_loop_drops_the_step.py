"""A step that catches a failed loop goes on without it, however often the loop has run before."""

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
