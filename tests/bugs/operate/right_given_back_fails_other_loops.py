"""Taking away a right fails only the loops that use that array, also if it is soon given back."""

import time

from rig import SCRATCH, Cluster, program, verdict

looper = program(
    r"""
#include <tarn/tarn.hpp>
#include <unistd.h>
#include <cstdio>
int main(int count, char**) {
  if (count > 1) {
    tarn::create<long>("theirs", tarn::Domain(64).distributed(tarn::Distribution::block_cyclic, {4}));
    tarn::share("theirs", "bob", tarn::Right::write);
    std::puts("shared"), std::fflush(stdout);
    std::getchar();
    for (int n = 0; n < 200; ++n, usleep(n % 2 ? 0 : 20000))
      tarn::share("theirs", "bob", n % 2 ? tarn::Right::write : tarn::Right::none);
    return 0;
  }
  tarn::open<long, 1>("theirs");
  const auto own = tarn::create<long>("own", tarn::Domain(64).distributed(tarn::Distribution::block_cyclic, {4}));
  std::puts("open"), std::fflush(stdout);
  long loops = 0, failed = 0;
  std::string last;
  for (; access("stop", F_OK) != 0; ++loops) try {
    tarn::forall(own.domain(), [=](tarn::Index i) { own(i) += 1; });
  } catch (const tarn::Error& e) { ++failed, last = e.what(); }
  std::printf("%ld of %ld loops on its own array failed %s\n", failed, loops, last.c_str());
}
"""
)
cluster = Cluster(3)
cluster.tarn("user", "key", "bob", "--to", "for-bob")
owner = cluster.start(looper, "owner")
owner.stdout.readline()
bob = cluster.start(looper, env={"TARN_CLUSTER": str(SCRATCH / "for-bob/cluster.toml")})
bob.stdout.readline()
time.sleep(0.5)
owner.communicate("\n", timeout=100)
(SCRATCH / "stop").touch()
said = bob.communicate(timeout=60)[0]
verdict(said.startswith("0 of"), said)
