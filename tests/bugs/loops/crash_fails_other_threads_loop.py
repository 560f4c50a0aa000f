"""Bodies that crash on one thread make a sound loop on another thread fail.

Promise (docs/guarantees.md): "A body that throws, crashes or indexes out of bounds fails only its own loop".
docs/program/errors.md: "loops on its other threads start again".

What happens: one thread tries inputs on which its body crashes, about three a second for 75 s, and catches each error. A loop
of 3 s on another thread starts again each time, and after a minute throws "gave up after N tries: a worker has ended". No node has a fault.

Expected: it ends, at the latest once the crashes do, as it does after 5 s of them (the control). Shows every time.

Cause: src/caller/loops/chain.cpp, Chain::recover(): the kBusy that follows this program's own Workers::stop() counts in
FaultRun as a fault of the cluster.
"""

# Open bug: expected to fail.

import rig

SOURCE = r"""
#include <tarn/tarn.hpp>
#include <unistd.h>
#include <atomic>
#include <cstdio>
#include <ctime>
#include <string>
#include <thread>
using tarn::Index;
int main(int, char** arguments) {
  auto done = tarn::create<int>(arguments[1], tarn::Domain{300}.distributed(tarn::Distribution::block, {10}));
  std::atomic<bool> has_ended = false;
  std::thread crashing([&, end = std::time(nullptr) + std::stoi(arguments[1])] {
    for (; !has_ended && std::time(nullptr) < end; usleep(300000)) {
      try {
        tarn::forall(tarn::Domain{1}, [](Index k) { *reinterpret_cast<volatile int*>(k) = 1; });
      } catch (const tarn::Error&) {
      }
    }
  });
  try {
    tarn::forall(done.domain(), [=](Index k) { usleep(30000), done(k) += 1; });
    std::printf("%d\n", +done(299));
  } catch (const tarn::Error& error) {
    std::puts(error.what());
  }
  has_ended = true;
  crashing.join();
}
"""

program, cluster = rig.program(SOURCE), rig.Cluster()
if (said := rig.must(program, 5, env=cluster.env).strip()) != "1":
    rig.undecided(f"the control said {said}")
said = rig.must(program, 75, env=cluster.env).strip()
rig.verdict(said == "1", f"beside a thread whose bodies crash, the sound loop said: {said}")
