"""A body's files in $TMPDIR hold what they would in plain loops, whatever happens to workers and tries."""

import signal

from rig import SCRATCH, Cluster, program, signal_each, verdict

job = program(
    r"""
#include <sys/stat.h>
#include <fstream>
#include <iostream>
#include <tarn/tarn.hpp>
using tarn::Index;
std::string folder() { return std::string(std::getenv("TMPDIR")) + "/work"; }
long count() {
  mkdir(folder().c_str(), 0700);
  long total = 0;
  std::ifstream(folder() + "/total") >> total;
  std::ofstream(folder() + "/total") << total + 1;
  return total + 1;
}
void show(auto body) try {
  std::cout << tarn::collect(tarn::Domain(4), body).back() << std::endl;
} catch (const tarn::VariablesChanged&) {
  std::cout << "failed" << std::endl;
}
int main() {
  const auto counting = [](Index) { return count(); };
  show(counting);
  std::cin.get();
  show(counting);
  show([](Index i) { return count() > 0 && i == 3 ? throw std::runtime_error("stop") : 0L; });
  show([](Index) { return long((std::ofstream(folder() + "/large").seekp(17 << 20) << count()).good()); });
  show(counting);
  show([](Index i) { return long(i == 3 ? std::remove((folder() + "/total").c_str()) : 0); });
  show(counting);
}
"""
)
cluster = Cluster(3)
(SCRATCH / "tmp").mkdir()
child = cluster.start(job, env={"TMPDIR": str(SCRATCH / "tmp")})
said = child.stdout.readline()
signal_each(cluster.workers(), signal.SIGKILL)
child.stdin.write("\n")
child.stdin.flush()
said = (said + child.stdout.read()).split()
verdict(said == ["4", "8", "failed", "1", "20", "0", "4"], f"the loops gave {said}")
