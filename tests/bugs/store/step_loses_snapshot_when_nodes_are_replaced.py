"""A step that only reads keeps its snapshot while all nodes are replaced in turn."""

from _nodes import prepare, settle
from rig import TARN, Cluster, must, program, undecided, verdict

reader = program(
    r"""
#include <tarn/tarn.hpp>
#include <iostream>
int main() {
  auto a = tarn::open<std::int64_t, 1>("a");
  const auto before = a.get();
  try {
    tarn::step([&] {
      std::cout << +a(0) << std::endl, std::cin.get();
      std::cout << (a.get() == before ? "the old values" : "other values") << std::endl;
    });
  } catch (const tarn::Error& error) {
    std::cout << error.what() << std::endl;
  }
}
"""
)
cluster = Cluster(3)
prepare(cluster, "save('a', 64)")


def read_across(replaced: range, seed: int) -> str:
    step = cluster.start(reader)
    step.stdout.readline()
    prepare(cluster, f"tarn.open('a')[...] = values(64, {seed})")
    must("sleep", 5)
    for node in replaced:
        must(TARN, "add", "--replace", node, env=cluster.env)
    settle(cluster)
    return step.communicate("\n", timeout=100)[0].strip()


if (control := read_across(range(0), 2)) != "the old values":
    undecided(f"with no replacement: {control}")
found = read_across(range(3), 3)
verdict(found == "the old values", f"the step got: {found}")
