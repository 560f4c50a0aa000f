"""After a `step_async`, every thread of an OpenMP team reads what that step wrote."""

from _bodies import account, program
from rig import Cluster, verdict

built = program(
    r"""
void test(const std::string&) {
  const auto a = fresh<double>("a", Domain{2'000'000});
  int stale = 0;
  for (int round = 1; round <= 5; ++round) {
    tarn::step_async([&] { tarn::forall(a.domain(), [=](Index k) { a(k) = round + tarn::Random(round, k).uniform(); }); });
#pragma omp parallel for num_threads(4) reduction(+ : stale)
    for (Index k = 0; k < 4; ++k) stale += a(k) < round;
  }
  std::printf("%d stale", stale);
}
""",
    "-fopenmp",
)
done = Cluster(3).run(built)
verdict(done.stdout == "0 stale", account(done))
