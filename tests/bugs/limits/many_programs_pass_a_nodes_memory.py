"""With twenty ordinary programs at once, a node and its workers keep within --memory."""

# Open bug: expected to fail.
from _watch import PRELUDE, samples_while
from rig import Cluster, program, undecided, verdict

built = program(
    PRELUDE
    + r"""
int main() {
  const Index n = 1 << 24;
  const auto a = tarn::create<long>("a-" + std::to_string(getpid()), Domain{n});
  const auto b = tarn::create<long>("b-" + std::to_string(getpid()), Domain{n});
  tarn::forall(a.domain(), [=](Index i) { a(i) = i; });
  tarn::step([&] {
    tarn::forall(a.domain(), [=](Index i) { b(i * 1000003 % n) = a(i * 7919 % n); });
    tarn::forall(a.domain(), [=](Index i) { a(i) = b(i); });
  });
}
"""
)
cluster = Cluster(4, "--threads", 2, "--memory", "256M")
control = max(samples_while(cluster, [cluster.start(built) for _ in range(2)], 20))
if control > 282:
    undecided(f"two programs took {control:.0f} MiB")
samples = samples_while(cluster, [cluster.start(built) for _ in range(20)], 40)
over = sum(sample > 282 for sample in samples)
verdict(
    over < 10,
    f"of 256 MiB, two programs took {control:.0f} and twenty {max(samples):.0f}; {over} of {len(samples)} samples were over 110%",
)
