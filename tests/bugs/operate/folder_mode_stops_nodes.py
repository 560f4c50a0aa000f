"""One user's body makes a temporary folder with a wrong mode, and then no node can start again.

Promise: a worker's temporary folder "is deleted when it ends" (docs/operate/confinement.md); `workers/` is "emptied at each
start", and killing a node is safe (docs/operate/commands.md); the cluster survives a power cut of all (docs/guarantees.md).
What happens: a body makes a folder in $TMPDIR with mkdir(path, 755), in decimal, which gives its owner no right to list the folder. A node that isn't
root, as under the systemd unit, can't delete it. The loop succeeds and nothing is logged. At the next restart, even weeks later,
every node exits with "cannot empty .../workers: Permission denied", and does so again each time.
Expected: nothing that a worker leaves behind keeps a node from starting, and it is deleted.
How often: always. The control is the same program with 0755.
Cause: src/node/node.cpp, start_supervisor, treats a failed remove_all as fatal; Supervisor::clean_up ignores the same failure.
"""

# Open bug: expected to fail.

from _lab import Lab, until
from rig import program, undecided, verdict

model = program(
    r"""
#include <sys/stat.h>
#include <cstdlib>
#include <tarn/tarn.hpp>
int main(int, char** argv) {
  const int mode = std::atoi(argv[2]);
  auto a = tarn::create<double>(argv[1], tarn::Domain{600000});
  tarn::forall(a.domain(), [=](tarn::Index i) {
    if (i % 1000 == 0) mkdir((std::string(std::getenv("TMPDIR")) + "/out").c_str(), mode);
    a(i) = 1;
  });
}
"""
)
lab = Lab()
ann = lab.user("ann")


def comes_back() -> bool:
    for node in range(3):
        lab.stop_node(node)
    for node in range(3):
        lab.start_node(node)
    return until(lambda: lab.ended() or lab.serves(), 30) and not until(lab.ended, 2)


ann.must(model, "control", 0o755)
if not comes_back():
    undecided(f"the control did not restart: {lab.last_words(0)}")
ann.run(model, "mistake", 755)
if not comes_back():
    verdict(
        False,
        f"after a body's mkdir(path, 755), nodes {lab.ended()} don't start: {lab.last_words((lab.ended() or [0])[0])}",
    )
left = list(lab.data.glob("node-*/**/out"))
verdict(not left, f"the nodes restarted, and {len(left)} of the body's folders are left")
