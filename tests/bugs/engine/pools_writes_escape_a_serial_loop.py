"""No access that a body hands to a pool of `main`'s takes effect outside its loop."""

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
    } catch (const std::runtime_error&) { std::printf("error"); }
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
