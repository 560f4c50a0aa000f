"""Scattered reads of one map of a huge, nearly empty array succeed, and keep within --memory."""

from _watch import PRELUDE, as_user, samples_while
from rig import Cluster, program, undecided, verdict

built = program(
    PRELUDE
    + r"""
int main(int, char** words) try {
  const Index rows = 721, columns = 1440;
  const auto air = tarn::create<float>(words[1], Domain{std::atol(words[1]), 100, rows, columns}.growing());
  air.put({{0, 0, 0, 0}, {1, 1, rows, columns}}, std::vector<float>(rows * columns, 1));
  const double began = now();
  const double total = tarn::reduce(Domain{20'000'000}, tarn::sum, [=](Index k) {
    return double(air(0, 0, mix(k) % rows, (mix(k) >> 32) % columns));
  });
  std::printf("%s %.1f s\n", total == 20'000'000 ? "took" : "a wrong sum in", now() - began);
} catch (const tarn::Error& error) {
  std::printf("%s\n", error.what());
}
"""
)
cluster = Cluster(3, "--threads", 1, "--memory", "256M")
ann = as_user(cluster)


def look_up(days: int) -> tuple[str, float]:
    job = cluster.start(built, days, env=ann)
    peak = max(samples_while(cluster, [job], 45))
    return job.stdout.read().strip() or "no end in 45 s", peak


control, _ = look_up(100)
if not control.startswith("took"):
    undecided(f"the control: {control}")
seen = [look_up(days) for days in (73_000, 146_000)]
allowed = 2 + 5 * float(control.split()[1])
verdict(
    all(
        said.startswith("took") and float(said.split()[1]) < allowed and peak < 300
        for said, peak in seen
    ),
    f"100 days {control}; "
    + "; ".join(
        f"{size} TB had {peak:.0f} MiB of 256, and {said}"
        for size, (said, peak) in zip((30, 60), seen)
    ),
)
