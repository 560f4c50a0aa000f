"""A name that an earlier release saved without its arrays is skipped beside those, and runs on new ones once it is forgotten."""

import shutil
import tarfile
from pathlib import Path

from rig import Cluster, must, program, verdict

exe = program(
    r"""
#include <cstdio>
#include <tarn/tarn.hpp>
int main() {
  const auto old = tarn::open<std::int16_t, 1>("zeros");
  int closures = 0;
  const auto add_to = [&](const auto& array) {
    std::printf("%d ", tarn::step(tarn::named("first"), [&] { ++closures, array(0) += 1; }));
  };
  add_to(old);
  std::printf("%d ", closures);
  const auto fresh = tarn::create<int>("fresh", tarn::Domain{10});
  add_to(old);
  tarn::forget_job("first");
  add_to(fresh), add_to(fresh);
  std::printf("%d %d\n", +old(0), +fresh(0));
}
"""
)
cluster = Cluster()
cluster.down()
for node in cluster.dir.glob("node-?"):
    shutil.rmtree(node)
with tarfile.open(Path(__file__).parents[2] / "store/release/nodes.tar.xz") as archive:
    archive.extractall(cluster.dir)
cluster.up()
said = must(exe, env=cluster.env).strip()
verdict(said == "0 0 0 1 0 0 1", f"the program printed {said}")
