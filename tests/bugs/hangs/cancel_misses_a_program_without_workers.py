"""A program can be cancelled by its ID while it has no workers, and though its later loops need none."""

from _bodies import program
from _nodes import status, until
from rig import Cluster, undecided, verdict

built = program(
    r"""
long seen = 0;
std::FILE* notes = nullptr;
void test(const std::string&) try {
  notes = std::tmpfile();
  tarn::forall(Domain{10}, [](Index) {});
  std::puts("listed"), std::getchar();
  for (int time = 0; time < 2; ++time) {
    tarn::reduce(Domain{10}, tarn::sum, [](Index) { return ++seen, std::fprintf(notes, "."); });
    std::puts("ran"), std::getchar();
  }
} catch (const tarn::Error& error) { show(error); }
"""
)
cluster = Cluster(3)
child = cluster.start(built)
child.stdout.readline()
shown = status(cluster)["programs"][0]["id"]
print(file=child.stdin, flush=True)
if (line := child.stdout.readline()) != "ran\n":
    undecided(line)
if not until(lambda: not cluster.workers(), 30):
    undecided("the program still has workers")
if cluster.tarn("cancel", f"{int(shown, 16) ^ 2:016x}").returncode == 0:
    verdict(False, "a mistyped ID was cancelled")
done = cluster.tarn("cancel", shown)
said = child.communicate("\n\n", timeout=60)[0]
verdict(
    done.returncode == 0 and "was cancelled" in said,
    f"the program said: {said}; `tarn cancel` said: {done.stdout}{done.stderr}",
)
