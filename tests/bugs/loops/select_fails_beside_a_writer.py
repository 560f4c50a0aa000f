"""select ends well if its test reads an array that another program keeps writing."""

import os
import time

from rig import Cluster, program, undecided, verdict

os.environ.pop("TARN_POLICY", None)  # As users have it.

built = program(
    r"""
#include <tarn/tarn.hpp>
#include <unistd.h>
#include <cstdio>
#include <string>
using tarn::Index;
int main(int, char** argv) {
  const std::string role = argv[1];
  const tarn::Domain line{Index{1} << 23};
  if (role == "make") {
    const auto rain = tarn::create<double>("rain", line);
    tarn::create<double>("wet", line), tarn::create<double>("settings", tarn::Domain{2});
    return tarn::forall(line, [=](Index i) { rain(i) = i % 2; }), 0;
  }
  const auto settings = tarn::open<double, 1>("settings");
  if (role == "write")
    for (double beat = 0;; usleep(20'000)) settings(1) = ++beat;
  const auto rain = tarn::open<double, 1>("rain"), wet = tarn::open<double, 1>("wet");
  try {
    if (role == "forall") tarn::forall(line, [=](Index i) { wet(i) = rain(i) > settings(0); });
    if (role == "select") std::printf("%ld", tarn::select(rain, wet, [=](double value) { return value > settings(0); }));
  } catch (const tarn::Error& error) { std::puts(error.what()); }
}
"""
)
cluster = Cluster()
cluster.run(built, "make")
cluster.start(built, "write")
time.sleep(1)
control = cluster.run(built, "forall", limit=60)
if control.returncode or control.stdout:
    undecided(f"the forall said: {control.stdout} {control.stderr[-200:]}")
done = cluster.run(built, "select", limit=60)
verdict(done.stdout == str(1 << 22), f"select said: {done.stdout} {done.stderr[-200:]}")
