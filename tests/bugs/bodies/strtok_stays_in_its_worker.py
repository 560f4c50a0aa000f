"""main can go on with a strtok that a body began on its own text."""

from rig import Cluster, program, verdict

subject = program(
    r"""
#include <tarn/tarn.hpp>
#include <cstring>
char first[] = "1 2";
int main() {
  std::strtok(first, " ");
  tarn::forall(tarn::Domain(1), [](tarn::Index) { std::strtok(strdup("3 4"), " "); });
  std::puts(std::strtok(nullptr, " "));
}
"""
)
done = Cluster(3).run(subject)
verdict(
    done.stdout == "4\n",
    f"status {done.returncode}: {done.stdout} {done.stderr[-200:]}",
)
