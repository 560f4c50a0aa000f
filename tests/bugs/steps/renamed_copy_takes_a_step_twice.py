"""A copy refuses the named steps that it holds, however often it has been renamed."""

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
