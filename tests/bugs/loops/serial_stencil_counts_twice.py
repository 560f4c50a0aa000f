"""A serial stencil's statics come back only from the try that is saved."""

import rig

SOURCE = r"""
#include <tarn/tarn.hpp>
#include <unistd.h>
#include <cstdio>
#include <string>
#include <thread>
using tarn::Index;
static long updates;
int main(int, char** arguments) {
  const std::string kind = arguments[1];
  auto heat = tarn::create<double>(kind, tarn::Domain{100});
  std::thread rival([&] { sleep(2), heat(0) = 1; });
  try {
    if (kind == "forall") {
      tarn::forall(tarn::Domain{200}, [=](Index k) { ++updates, usleep(20000), heat(k % 100) = heat(0) + 1; });
    } else {
      tarn::stencil(heat, tarn::Stencil<1>(1, {tarn::Edge::wrap}, 2), [](auto u) {
        ++updates, usleep(20000);
        return 0.5 * (u(-1) + u(1));
      });
    }
    std::printf("%ld\n", updates);
  } catch (const tarn::Error&) {
    std::puts("refused");
  }
  rival.join();
}
"""

program, cluster = rig.program(SOURCE), rig.Cluster()
if (control := rig.must(program, "forall", env=cluster.env).strip()) != "200":
    rig.undecided(f"the control counted {control}")
said = rig.must(program, "stencil", env=cluster.env).strip()
rig.verdict(said in ("200", "refused"), f"two sweeps over 100 elements counted {said}")
