"""A program can be cancelled by the ID that `tarn status` showed, though it has since skipped twenty failed serial loops."""

from _bodies import program
from _nodes import status
from rig import Cluster, verdict

built = program(
    r"""
long seen = 0;
void test(const std::string&) try {
  const auto sum = fresh<int>("sum", Domain{10});
  const auto add = [=](bool is_bad) {
    tarn::forall(sum.domain(), [=](Index k) {
      sum(k) += ++seen;
      if (is_bad) throw std::runtime_error("a bad record");
    });
  };
  for (const int failures : {0, 20, 0}) {
    for (int k = 0; k < failures; ++k) try { add(true); } catch (const tarn::Error&) {}
    add(false);
    std::puts("saved"), std::getchar();
  }
} catch (const tarn::Error& error) { show(error); }
"""
)
cluster = Cluster(3)
child = cluster.start(built)
child.stdout.readline()
shown = status(cluster)["programs"][0]["id"]
print(file=child.stdin, flush=True)
child.stdout.readline()
done = cluster.tarn("cancel", shown)
said = child.communicate("\n\n", timeout=60)[0]
verdict("was cancelled" in said, f"the program said: {said}; `tarn cancel` said: {done.stderr}")
