"""A loop whose workers run out of addresses names their node's `ulimit -v`."""

from rig import TARN, Cluster, must, program, verdict

exe = program(
    r"""
#include <cstdio>
#include <tarn/tarn.hpp>
int main() try {
  std::printf("%g\n", tarn::reduce(tarn::Domain{1000}, tarn::sum, [](tarn::Index) { return 1.0; }));
} catch (const tarn::Error& error) {
  std::puts(error.what());
}
"""
)
cluster = Cluster(3, "--threads", 16, "--memory", "512M")
cluster.down()
must("bash", "-c", 'ulimit -v 800000 && exec "$0" up --dir "$1"', TARN, cluster.dir)
said = cluster.run(exe).stdout.strip()
verdict(said == "1000" or "ulimit -v" in said, f"the program printed: {said}")
