"""A loop that picks whole rows of an array beyond memory is not far slower than one that picks elements at random."""

# Open bug: expected to fail.
from _watch import PRELUDE
from rig import Cluster, program, undecided, verdict

built = program(
    PRELUDE
    + r"""
int main(int, char** words) {
  const bool by_rows = words[1][0] == 'r';
  const Index rows = 600'000, levels = 100;
  const auto in = tarn::create<double>(std::string("in-") + words[1], Domain{rows, levels});
  const auto out = tarn::create<double>(std::string("out-") + words[1], in.domain());
  tarn::forall(in.domain(), [=](Index i, Index z) { in(i, z) = i + z / 128.; });
  const auto row = [=](Index i, Index z) { return Index(mix(by_rows ? i : i * levels + z) % rows); };
  const double began = now();
  tarn::forall(out.domain(), [=](Index i, Index z) { out(i, z) = in(row(i, z), z); });
  const double took = now() - began;
  const auto wrong = tarn::reduce(out.domain(), tarn::sum, [=](Index i, Index z) { return int(out(i, z) != row(i, z) + z / 128.); });
  std::printf("%.1f\n", wrong == 0 ? took : 1e9);
}
"""
)
cluster = Cluster(3, "--threads", 2, "--memory", "128M")
control = cluster.run(built, "elements", limit=60)
if control.returncode != 0:
    undecided(f"the control: {control.stderr[-200:]}")
allowed = 3 + 4 * float(control.stdout)
done = cluster.run(built, "rows", limit=2 * allowed + 5)
verdict(
    done.returncode == 0 and float(done.stdout) < allowed,
    f"random elements took {control.stdout.strip()} s, and random rows: {done.stdout.strip() or done.stderr[-100:]}",
)
