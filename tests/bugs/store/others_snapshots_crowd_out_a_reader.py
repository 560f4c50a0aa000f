"""A step that only reads keeps its snapshot while another program has many arrays open in many steps."""

import time

from rig import Cluster, program, undecided, verdict

built = program(
    r"""
#include <tarn/tarn.hpp>
#include <unistd.h>
#include <cstdio>
#include <iostream>
#include <latch>
#include <string>
#include <thread>
using tarn::Index;
int main(int, char** argv) {
  setvbuf(stdout, nullptr, _IOLBF, 0);
  const std::string role = argv[1];
  const tarn::Domain line{Index{1} << 20};
  if (role == "crowd") {
    constexpr int kDays = 1500, kThreads = 32;
    std::vector<tarn::Array<double, 1>> days;
    for (int day = 0; day < kDays; ++day) days.push_back(tarn::create<double>("day" + std::to_string(day), line));
    std::latch begun(kThreads);
    for (int k = 0; k < kThreads; ++k)
      std::thread([&, k] { tarn::step([&] { const double first = days[k](0); begun.count_down(); sleep(600 + first); }); }).detach();
    begun.wait();
    std::puts("ready");
    sleep(600);
  }
  const auto field = role == "make" ? tarn::create<double>("field", line) : tarn::open<double, 1>("field");
  if (role != "read") return tarn::forall(line, [=](Index i) { field(i) = field(i) + 1; }), 0;
  try {
    tarn::step([&] {
      const double first = field(0);
      std::puts("ready");
      std::cin.get();
      const double sum = tarn::reduce(line, tarn::sum, [=](Index i) { return field(i); });
      std::puts(sum == first * line.size() ? "one snapshot" : "two snapshots");
    });
  } catch (const tarn::Error& error) { std::puts(error.what()); }
}
"""
)
cluster = Cluster()
cluster.run(built, "make")


def read_across_a_write() -> str:
    reader = cluster.start(built, "read")
    if reader.stdout.readline() != "ready\n":
        undecided("the reader did not begin")
    time.sleep(2)
    if cluster.run(built, "write").returncode:
        undecided("the write failed")
    time.sleep(6)  # Versions that nobody has leased are collected within 3 s.
    return reader.communicate("\n", timeout=60)[0].strip()


crowd = cluster.start(built, "crowd")
if crowd.stdout.readline() != "ready\n":
    verdict(False, f"the other program was refused: {crowd.stderr.read()[-200:]}")
time.sleep(3)
beside = read_across_a_write()
verdict(
    beside == "one snapshot",
    f"beside 32 steps of a program with 1,500 open arrays, the reader said: {beside}",
)
