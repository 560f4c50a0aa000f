"""A program whose key is revoked fails soon, and names its key, also if it runs loops in the reserved class."""

import subprocess
import time

from _shared_cluster import Shared
from rig import TARN, must, program, undecided, verdict

work = program(
    r"""
#include <tarn/tarn.hpp>
#include <iostream>
int main(int, char** words) try {
  const auto a = tarn::create<double>(words[1], tarn::Domain(1000));
  for (int round = 0;; ++round) {
    if (words[1] == std::string("loops")) tarn::forall(a.domain(), [=](tarn::Index i) { a(i) += 1; });
    else a(0) = round;
    if (round == 3) {
      std::cout << "running" << std::endl;
      std::cin.get();
    }
  }
} catch (const tarn::Error& error) {
  std::cout << error.what() << std::endl;
}
"""
)
cluster = Shared(3)


def revoke_under(kind):
    user = cluster.user(kind)
    must(TARN, "user", "class", kind, "reserved", env=cluster.env)
    child = cluster.start(work, kind, env=user | {"TARN_CLASS": "reserved"})
    if child.stdout.readline() != "running\n":
        undecided("the program did not start")
    must(TARN, "user", "revoke", kind, env=cluster.env)
    time.sleep(2)
    try:
        said = child.communicate("\n", timeout=40)[0]
        return "key" in said, f"it ended with: {said}"
    except subprocess.TimeoutExpired:
        child.kill()
        return False, f"it still ran 40 s later, and had said: {child.communicate()[1]}"


is_told, saw = revoke_under("elements")
if not is_told:
    undecided(f"the control failed: {saw}")
verdict(*revoke_under("loops"))
