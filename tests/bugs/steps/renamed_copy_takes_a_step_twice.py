"""A named step is saved a second time in a copy that holds its writes, once the copy has been renamed often.

Promise: docs/reference/steps.md, repeating a name throws if its arrays "have been removed, and it now writes an
undeleted array or a copy that already holds its writes". docs/guarantees.md, "A call takes effect exactly once".
What happens: a step adds an entry to a log. The log is copied and removed, and the copy goes through 20 names, as in a
daily rotation, before it takes the log's. The job then adds its entry again, with no error.
Expected: the step is refused or skipped, as it is after one rename.
How often: 3 of 3 runs.
Cause (read): the mark of a copy (src/store/catalog/second_hand.hpp) is kept among its former names, of which
FormerNames keeps only 16.
"""

# Open bug: expected to fail.

from rig import TARN, Cluster, must, program, undecided, verdict

job = program(
    r"""
#include <cstdio>
#include <string>
#include <tarn/tarn.hpp>
int main(int, char** words) {
  const std::string name = words[1];
  const int renames = std::stoi(words[2]);
  if (renames == 0) tarn::create<long>(name, tarn::Domain(12).distributed(tarn::Distribution::cyclic, {1}));
  for (int n = 1; n <= renames; ++n)
    tarn::rename(name + std::to_string(n), n == renames ? name : name + std::to_string(n + 1));
  const auto log = tarn::open<long, 1>(name);
  const auto entries = [=] { return tarn::reduce(log.domain(), tarn::sum, [=](tarn::Index k) -> long { return log(k); }); };
  try {
    std::printf("%s", tarn::step(tarn::named(name), [&] { log(entries()) = 1; }) ? "ran" : "skipped");
  } catch (const tarn::Error&) { std::printf("refused"); }
  std::printf(" %ld", entries());
}
"""
)
cluster = Cluster(3)


def again(name: str, renames: int) -> str:
    must(job, name, 0, env=cluster.env)
    must(TARN, "cp", name, f"{name}1", env=cluster.env)
    must(TARN, "rm", name, env=cluster.env)
    return must(job, name, renames, env=cluster.env)


ONCE = ("refused 1", "skipped 1")
if (control := again("few", 1)) not in ONCE:
    undecided(f"after one rename: {control}")
found = again("many", 20)
verdict(
    found in ONCE,
    f"the repeated step and the log's entries: '{control}' after one rename, and '{found}' after 20",
)
