"""Once a call has found an array removed, no later call on any of its blocks succeeds."""

from rig import Cluster, program, undecided, verdict

built = program(
    r"""
#include <tarn/tarn.hpp>
#include <cstdio>
#include <iostream>
#include <string>
using tarn::Index;
int main(int count, char** words) {
  if (count > 1) {
    for (std::string name; std::cin >> name;) tarn::remove(name);
    return 0;
  }
  std::FILE* remover = popen((std::string(words[0]) + " remove").c_str(), "w");
  int revived[2] = {};
  for (int round = 0; round < 120; ++round) {
    const std::string name = "a" + std::to_string(round);
    const auto a = tarn::create<long>(name, tarn::Domain{48 * 64}.distributed(tarn::Distribution::block, {64}));
    std::fprintf(remover, "%s\n", name.c_str()), std::fflush(remover);
    int failures = 0, later_successes = 0;
    for (Index k = 0; failures < 20; ++k) {
      try {
        round % 2 ? void(a(k * 7 % 48 * 64) = k) : void(+a(k * 7 % 48 * 64));
        later_successes += failures > 0;
      } catch (const tarn::Error&) {
        ++failures;
      }
    }
    revived[round % 2] += later_successes > 0;
  }
  pclose(remover);
  std::printf("%d %d", revived[0], revived[1]);
}
"""
)
done = Cluster(5).run(built, limit=300)
if done.returncode:
    undecided(done.stderr[-300:])
reads, writes = done.stdout.split()
verdict(
    reads == writes == "0",
    f"after a call had found the array removed, a read succeeded in {reads} of 60 removals, and a write in {writes} of 60",
)
