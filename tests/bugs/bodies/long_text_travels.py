"""A long text that `main` has read travels if a body uses it, also beside a large table.

Promise: docs/program/loops.md, globals have the values that `main` gave them.
"""

from rig import SCRATCH, Cluster, program, verdict

reader = program(
    r"""
#include <tarn/tarn.hpp>
#include <cstdio>
#include <fstream>
std::string text;
std::vector<double> table;
int main() {
  std::ifstream file("text");
  std::getline(file, text);
  table.assign(400000, 1);
  std::printf("%d", tarn::reduce(tarn::Domain(96), tarn::sum, [](tarn::Index i) { return text[i * 30000] - 'a'; }) == 96);
}
"""
)
(SCRATCH / "text").write_text("b" * 3_000_000)
done = Cluster().run(reader)
verdict(done.stdout == "1", done.stdout + done.stderr[:250])
