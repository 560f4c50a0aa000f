"""On full disks a reserved reader keeps its snapshot from a normal writer, and from its own user's.

Another user's reserved writer takes it, and it is told.
"""

import os
import subprocess
import time

from _racks import Machines

import rig

SOURCE = r"""
#include <cstdio>
#include <tarn/tarn.hpp>
int main(int, char** words) {
  const std::string role = words[1];
  const auto a = role == "create" ? tarn::create<unsigned long>("field", tarn::Domain(20 << 17)) : tarn::open<unsigned long, 1>("field");
  if (role == "read") return tarn::step([&] { std::printf("%lu\n", +a(0)), std::fflush(stdout), std::getchar(); }), 0;
  const long round = std::atol(words[1]);
  try {
    tarn::forall(a.domain(), [=](tarn::Index k) { a(k) = tarn::Random(round, k)(); });
  } catch (const tarn::Error& error) { return std::puts(error.what()), 1; }
}
"""
program = rig.program(SOURCE)
cluster = Machines("abc", "--disk", "50M")
reserved = cluster.env | {"TARN_CLASS": "reserved"}
rig.must(program, "create", env=cluster.env)
rig.must(program, 1, env=cluster.env)
reader = subprocess.Popen(
    [program, "read"],
    env=os.environ | reserved,
    text=True,
    stdin=subprocess.PIPE,
    stdout=subprocess.PIPE,
    stderr=subprocess.PIPE,
)
assert reader.stdout and reader.stderr
if not reader.stdout.readline():
    rig.undecided("the reader did not start")
time.sleep(2)
rig.must(program, 2, env=cluster.env)
refused = cluster.run(program, 3)
if "full" not in refused.stdout:
    rig.verdict(False, f"a normal writer got: {refused.stdout}")
status = cluster.tarn("status").stdout
if "A step of the operator (reserved), open for" not in status:
    rig.verdict(False, f"status does not name the reader: {status}")
refused = cluster.run(program, 3, env=reserved)
if "full" not in refused.stdout:
    rig.verdict(False, f"a reserved writer of the same user got: {refused.stdout}")
ann = cluster.user("ann")
rig.must(rig.TARN, "share", "field", "ann", "--write", env=cluster.env)
rig.must(rig.TARN, "user", "class", "ann", "reserved", env=cluster.env)
rig.must(program, 3, env=reserved | ann)
told = reader.stderr.readline()
reader.kill()
rig.verdict("a step has lost its snapshot" in told, told)
