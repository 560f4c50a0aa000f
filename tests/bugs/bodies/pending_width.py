"""A width that main has left pending is used by the first item that a body prints, and by no other."""

from _serial import build
from rig import Cluster, undecided, verdict

SOURCE = r"""
#include <iomanip>
#include <iostream>

void test() {
  std::cout << std::setw(4);
  tarn::forall(Domain(100), [](Index) {});
  tarn::forall(Domain(3), [](Index k) { std::cout << k << std::endl; });
  std::cout << 3 << std::endl;
  tarn::forall(Domain(1), [](Index) { std::cout << std::setw(3); });
  std::cout << 4 << std::endl;
}
"""
cluster = Cluster()
if (built := build("subject", SOURCE)).returncode:
    undecided(built.stderr[-300:])
done = cluster.run("./subject")
verdict(
    done.stdout == "   0\n1\n2\n3\n  4\n" and done.stderr.count("serially") == 2,
    f"it printed {done.stdout!r} and {done.stderr!r}",
)
