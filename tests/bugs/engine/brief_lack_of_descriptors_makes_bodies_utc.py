"""A program that once ran out of descriptors at its first loop has its own zone in later bodies."""

import struct

from rig import SCRATCH, Cluster, program, undecided, verdict

part = (
    b"TZif2"
    + bytes(15)
    + struct.pack(">6I", 0, 0, 0, 0, 1, 4)
    + struct.pack(">iBB", 9 * 3600, 0, 0)
    + b"JST\0"
)
(SCRATCH / "tokyo").write_bytes(2 * part + b"\nJST-9\n")
job = program(
    r"""
#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>
#include <cstdio>
#include <ctime>
#include <tarn/tarn.hpp>
int hour() { const std::time_t time = 1700000000; std::tm parts; return localtime_r(&time, &parts)->tm_hour; }
int main(int, char** words) {
  const auto hours = tarn::create<int>(words[1], tarn::Domain{tarn::Index{4096}});
  const int wanted = hour();
  const rlimit limit{256, 256};
  setrlimit(RLIMIT_NOFILE, &limit);
  std::vector<int> files;
  for (int file; (file = open("/dev/null", O_RDONLY)) >= 0;) files.push_back(file);
  for (int k = 0; k < std::atoi(words[2]); ++k) close(files.back()), files.pop_back();
  const auto loop = [&] { tarn::forall(hours.domain(), [=](tarn::Index k) { hours(k) = hour(); }); };
  try { loop(); } catch (const tarn::Error&) {
    for (const int file : files) close(file);
    loop();
  }
  std::printf("%d %d", wanted, int(hours(0)));
}
"""
)
cluster = Cluster(3)
zone = {"TZ": f":{SCRATCH}/tokyo"}
if (control := cluster.run(job, "control", 50, env=zone)).stdout != "7 7":
    undecided(f"the control gave {control.stdout} {control.stderr}")
done = cluster.run(job, "short", 0, env=zone)
verdict(
    done.stdout == "7 7",
    f"main's hour, and the one that the loop saved: {done.stdout} {done.stderr[-200:]}",
)
