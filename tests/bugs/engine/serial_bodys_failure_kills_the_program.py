"""A serial body that fails an `assert`, divides by zero, exits or throws through `noexcept` fails only its loop."""

from _bodies import account, program
from rig import Cluster, undecided, verdict

SOURCE = r"""
int smooth(int value) {
  SCRATCH volatile int work[4];
  for (int k = 0; k < 4; ++k) work[k] = value;
  return (work[0] + work[3]) / 2;
}
int at(const tarn::Array<int, 1>& array, Index k) noexcept { return array(k); }

void test(const std::string& how) {
  auto count = fresh<int>("count", Domain{10000}), out = fresh<int>("out", Domain{10000});
  tarn::forall(count.domain(), [=](Index k) { count(k) = k == 7000 ? 0 : 5; });
  const char kind = how[0];
  try {
    tarn::forall(out.domain(), [=](Index k) {
      const int n = smooth(count(k));
      if (kind == 'a') assert(n > 0);
      if (kind == 'e' && n == 0) std::exit(0);
      out(k) = kind == 'd' ? 100 / n : at(count, n - 1);
    });
  } catch (const tarn::Error& error) { show(error); }
  std::puts("went on");
}
"""
KINDS = "assert", "division", "exit", "noexcept"
cluster = Cluster(3)


def failures(scratch: str) -> list[str]:
    built = program(SOURCE, f"-DSCRATCH={scratch}")
    runs = {kind: cluster.run(built, kind) for kind in KINDS}
    return [
        f"{kind}: {account(done)}"
        for kind, done in runs.items()
        if done.returncode or "(7000)" not in done.stdout or "went on" not in done.stdout
    ]


if bad := failures(""):
    undecided("with local scratch space, " + "; ".join(bad))
bad = failures("static")
verdict(not bad, "; ".join(bad) or "each loop threw, and the program went on")
