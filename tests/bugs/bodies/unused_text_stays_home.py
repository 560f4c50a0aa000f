"""Lines that `main` has read, and no body uses, don't travel with every loop that uses a table of 3 MB.

Promise: docs/operate/commands.md, --memory is "the memory that each node and its programs share".
"""

from pathlib import Path

from rig import SCRATCH, Cluster, program, undecided, verdict

reader = program(
    r"""
#include <tarn/tarn.hpp>
#include <cstdio>
#include <fstream>
std::vector<std::string> lines;
std::vector<double> table;
int main(int, char** words) {
  std::ifstream file(words[1]);
  for (std::string line; std::getline(file, line);) lines.push_back(std::move(line));
  table.assign(400000, 1);
  double sum = 0;
  for (int k = 0; k < 10; ++k) sum += tarn::reduce(tarn::Domain(96), tarn::sum, [](tarn::Index i) { return table[i]; });
  std::printf("%.0f", sum);
}
"""
)
(SCRATCH / "lines").write_text(("x" * 5000 + "\n") * 12000)
cluster = Cluster(3, "--threads", 1, "--memory", "64M")
if (done := cluster.run(reader, "lines")).stdout != "960":
    undecided(done.stdout + done.stderr)
statuses = [Path(f"/proc/{cluster.pid(node)}/status").read_text() for node in range(3)]
peak = max(int(status.split("VmHWM:")[1].split()[0]) for status in statuses) / 1024
verdict(peak <= 64, f"a node of 64 MiB took {peak:.0f}")
