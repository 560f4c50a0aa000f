"""A body that needs the program keeps a good pointer to its argument, even if a global was passed."""

from _bodies import account, program
from rig import Cluster, verdict

built = program(
    r"""
std::vector<long> stations(100);
const long* best;
void test(const std::string&) {
  tarn::forall(Domain{100}, [](Index k, const std::vector<long>& all) { best = &all[k], std::srand(1); }, stations);
  std::printf("%d", best == &stations[99]);
}
"""
)
done = Cluster(3).run(built)
verdict(done.stdout == "1", account(done))
