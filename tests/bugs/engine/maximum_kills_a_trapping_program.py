"""In a program that traps FE_INVALID, `reduce` with `nanmax` over a masked field kills the program with SIGFPE.

Promise: docs/program/reductions.md, `nanmax` gives "the extreme value", skipping NaN. docs/reference/bodies.md: "A loop's body
computes what it would in a plain loop", and the loop only "fails" if a *body* "raises one that `main` made trap".
What happens: `main` calls feenableexcept(FE_INVALID), as a model's debug build does. The body only returns an element, and writes
no static. Tarn says "runs serially, on one thread, this time: an iteration could not be finished in parallel", and the program dies.
Release 0.3.0 (9c2dd48) gave the maximum. `min`, `max`, `nanmin` and tuples with them do the same. `nanmaxloc` and `nanmean` are right.
Along axes, the loop fails and blames the body. If `main` has only cleared the flag, a serial reduction leaves it raised.
Expected: 498.
How often: always (3 of 3).
Cause: shown with gdb. QuickSearch::run in src/caller/library/extremes.cpp takes `vmaxps` of the NaNs, and sums the values, under the
caller's traps. On a worker that flag is blamed on the body. The rehearsal finds no such iteration (end_of_rehearsal in
src/worker/statics.cpp), so LocalLoop::run_chunks calls the same fold in the program, where the trap is live.
"""

# Open bug: expected to fail.

from _bodies import account, program
from rig import Cluster, undecided, verdict

built = program(
    r"""
void test(const std::string& how) {
  auto sst = fresh<float>("sst", Domain{200, 300});
  tarn::forall(sst.domain(), [=](Index y, Index x) { sst(y, x) = x % 7 == 0 ? NAN : y + x; });
  const auto value = [=](Index y, Index x) { return sst(y, x); };
  feenableexcept(FE_INVALID);
  try {
    const float most = how == "control" ? tarn::reduce(sst.domain(), tarn::nanmaxloc, value).value
                                        : tarn::reduce(sst.domain(), tarn::nanmax, value);
    std::printf("%g\n", most);
  } catch (const tarn::Error& error) { show(error); }
}
"""
)
cluster = Cluster(3)
control = cluster.run(built, "control")
if control.stdout != "498\n":
    undecided("with nanmaxloc, " + account(control))
done = cluster.run(built)
verdict(done.returncode == 0 and done.stdout == "498\n", "with nanmax, " + account(done))
