"""A serial loop that takes a seed from the clock still saves other values than its step saw, if it is long or built with -fno-plt.

Promise: D22, D117 and D1 (a fault never changes an answer). reference/bodies.md: a serial body that uses clocks runs in the program.
How bad: silently wrong saved values, after one node is killed, or with no fault if the step creates an array. It needs a body that
reads the clock. Likewise, a long serial loop's Fortran `random_seed`, `umask` and `signal` never reach `main`.
Cause: two gaps in 91fe3a90, of which journal/bugs/deputy-differed-from-its-program.md has a hint and known-issues nothing.
 - `statics::conclude` ignores `has_made_foreign_call()` if `is_divided`, which is any loop of over 2,048 iterations whose segments join up.
 - `wrap_calls` patches only the jump slots. With -fno-plt, which `tarn c++` accepts, every call goes through a GLOB_DAT slot, unwatched.
0.4.0 has it for long loops. With -fno-plt it is a regression.
"""

import signal

from rig import Cluster, program, undecided, verdict

SOURCE = r"""
#include <tarn/tarn.hpp>
#include <cstdio>
#include <ctime>
#include <unistd.h>
long seed;
long noise(tarn::Index k) {
  if (seed == 0) seed = std::time(nullptr) / 2;
  return tarn::Random(seed, k).below(1'000'000'000);
}
int main(int, char** words) {
  const auto a = tarn::create<long>(words[1], tarn::Domain(std::stol(words[2])).distributed(tarn::Distribution::block, {100}));
  tarn::forall(a.domain(), [=](tarn::Index k) { a(k) = 1; });  // The workers start.
  for (const long now = std::time(nullptr) / 2; now == std::time(nullptr) / 2;) usleep(1000);
  tarn::step([&] {
    tarn::forall(a.domain(), [=](tarn::Index k) { a(k) = noise(k); });
    std::printf("%d\n", a(7) == noise(7)), std::fflush(stdout);
    const int how = std::getchar();
    sleep(2);
    if (how == 'c') tarn::create<long>(words[1] + std::string("-log"), tarn::Domain(1))(0) = a(1);
  });
  long wrong = 0, k = 0;
  for (const long saved : a.get()) wrong += saved != noise(k++);
  std::printf("%ld", wrong);
}
"""
usual, no_plt, cluster = program(SOURCE), program(SOURCE, "-fno-plt", name="no_plt"), Cluster(3)


def wrong(built: object, name: str, length: int, kills: bool = False) -> str:
    job = cluster.start(built, name, length)
    if job.stdout.readline().strip() != "1":
        undecided(f"{name}: the step did not see its own values")
    if kills:
        cluster.signal(1, signal.SIGKILL)
    return job.communicate("\n" if kills else "c", timeout=120)[0]


if (control := wrong(usual, "short", 1000)) != "0":
    undecided(f"the control gave {control}")
said = {
    "long": wrong(usual, "long", 30000),
    "-fno-plt": wrong(no_plt, "direct", 1000),
    "long, with a node killed": wrong(usual, "struck", 30000, True),
}
verdict(
    set(said.values()) == {"0"},
    f"saved values that are not those of the seed that main has, and that the step read: {said}",
)
