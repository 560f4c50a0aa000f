"""After `tarn share --stop`, a step that runs in the program can read no new part of the array."""

import os

from _shared_cluster import Shared
from rig import TARN, must, program, undecided, verdict

os.environ.pop("TARN_POLICY", None)  # As users have it.

reader = program(
    r"""
#include <tarn/tarn.hpp>
#include <iostream>
#include <unistd.h>
int main() try {
  const auto s = tarn::open<double, 1>("s");
  double late = 0;
  tarn::step([&] {
    const auto sum_from = [&](tarn::Index first) {
      return tarn::reduce(tarn::Domain(64), tarn::sum, [=](tarn::Index i) { return double(s(first + i)); });
    };
    for (int k = 0; k < 2000; ++k) sum_from(0);
    std::cout << "has read the first block" << std::endl;
    std::cin.get();
    for (int k = 1; k <= 8; ++k) {
      sleep(1);
      late += sum_from(400 * k);
    }
  });
  std::cout << "the step succeeded, and read " << late << " from eight other blocks" << std::endl;
} catch (const tarn::Error& error) {
  std::cout << "refused: " << error.what() << std::endl;
}
"""
)
cluster = Shared(3)
ann, bob = cluster.env | cluster.user("ann"), cluster.user("bob")
must(
    "/usr/bin/python3",
    "-c",
    "import tarn; tarn.create('s', (4096,), block=(256,))[...] = 1",
    env=ann,
)


def read_after_stop(settings):
    must(TARN, "share", "s", "bob", env=ann)
    child = cluster.start(reader, env=bob | settings)
    if not child.stdout.readline().startswith("has read"):
        undecided("the reader did not start")
    must(TARN, "share", "s", "bob", "--stop", env=ann)
    return child.communicate("\n", timeout=90)[0]


if not (said := read_after_stop({"TARN_POLICY": "workers"})).startswith("refused"):
    undecided(f"the control failed: {said}")
said = read_after_stop({})
verdict(said.startswith("refused"), f"after the share had ended, {said}")
