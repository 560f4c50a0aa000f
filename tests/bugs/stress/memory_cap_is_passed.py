"""A node and its workers keep within --memory when programs start beside one that has filled it.

Promise: docs/operate/commands.md, --memory is "the memory that each node and its programs share".
"""

from _shared import peak_while
from rig import Cluster, program, undecided, verdict

MEMORY_MIB = 400

fill = program(
    r"""
#include <tarn/tarn.hpp>
#include <iostream>
int main(int, char** words) {
  const auto a = tarn::create<std::uint64_t>(words[1], tarn::Domain(std::atol(words[2]) << 17));
  tarn::step([&] {
    tarn::forall(a.domain(), [=](tarn::Index k) { a(k) = k; });
    std::cout << "filled" << std::endl, std::cin.get();
    std::_Exit(0);
  });
}
"""
)
cluster = Cluster(3, "--threads", 1, "--memory", f"{MEMORY_MIB}M")
first = cluster.start(fill, "first", 3 * MEMORY_MIB)
if first.stdout.readline() != "filled\n":
    undecided(first.stderr.read())
later = [cluster.start(fill, f"later-{k}", MEMORY_MIB * 3 // 4) for k in range(3)]
for child in later:
    child.stdin.close()
peak = peak_while(cluster, later)
verdict(peak <= MEMORY_MIB, f"a node of {MEMORY_MIB} MiB took {peak:.0f} as programs started")
