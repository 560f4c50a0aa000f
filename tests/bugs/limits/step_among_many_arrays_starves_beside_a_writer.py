"""A step that reads two elements ends quickly beside one writer, though its program has 40,000 arrays open."""

# Open bug: expected to fail.
import subprocess

from rig import SCRATCH, TARN, Cluster, must, program, undecided, verdict

built = program(
    r"""
#include <tarn/tarn.hpp>
#include <chrono>
#include <cstdio>
#include <vector>
int main() {
  std::vector<tarn::Array<long, 1>> stations;
  for (const auto& one : tarn::list("obs/")) stations.push_back(tarn::open<long, 1>(one.name));
  const auto count = tarn::open<long, 1>("count");
  do {
    const auto began = std::chrono::steady_clock::now();
    long sum = 0;
    tarn::step([&] { sum = count(0) + stations[0](0); });
    std::printf("%.1f\n", std::chrono::duration<double>(std::chrono::steady_clock::now() - began).count());
    std::fflush(stdout);
  } while (std::getchar() == '\n');
}
""",
    "-O1",
)
cluster = Cluster()
must(TARN, "user", "key", "ann", "--to", SCRATCH / "ann", env=cluster.env)
ANN = {"TARN_CLUSTER": str(SCRATCH / "ann/cluster.toml")}
made = cluster.python(
    """
import tarn
def make(name): tarn.create(name, 64, "int64", distribution="block_cyclic", block=[4])
for k in range(200): make(f"obs/0/{k}")
for k in range(1, 200): tarn.copy("obs/0/", f"obs/{k}/")
make("count")
""",
    env=ANN,
    limit=300,
)
if made.returncode:
    undecided(f"the set-up failed: {made.stderr[-200:]}")
reader = cluster.start(built, env=ANN)
reader.stdout.readline()
reader.stdin.write("\n"), reader.stdin.flush()
if not (alone := reader.stdout.readline().strip()):
    undecided(f"the step failed with no writer: {reader.stderr.read()[-200:]}")
writer = cluster.start(
    "/usr/bin/python3",
    "-uc",
    """
import time, tarn
count = tarn.open("count")
print()
while True: count.fetch_add(63, 1), time.sleep(0.005)
""",
    env=ANN,
)
writer.stdout.readline()
try:
    times, errors = reader.communicate("\n" * 3, timeout=75)
except subprocess.TimeoutExpired:
    reader.kill()
    verdict(
        False,
        f"alone the step took {alone} s. Beside a writer, three did not end in 75 s: {reader.communicate()[0].split()}",
    )
right = reader.returncode == 0 and max(map(float, times.split())) < 25
verdict(
    right, f"alone the step took {alone} s, and beside a writer {times.split()} {errors[-150:]}"
)
