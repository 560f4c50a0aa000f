"""A body's temporary folders are deleted whatever their modes, and nodes start again."""

from _lab import Lab, until
from rig import SCRATCH, program, undecided, verdict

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
ann.env["TMPDIR"] = str(SCRATCH)  # The loop is tried on workers, and then runs in the program.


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
