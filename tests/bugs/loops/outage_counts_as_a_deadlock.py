"""An exclusive step that waits for another's lock keeps its own, though an outage takes the wait past 30 s."""

import time

from rig import Cluster, program, verdict

actor = program(
    r"""
#include <tarn/tarn.hpp>
#include <iostream>
int main(int, char** argv) {
  const std::string role = argv[1];
  if (role == "create") {
    for (const char* name : {"own", "shared"}) tarn::create<std::int64_t>(name, tarn::Domain{1});
    return 0;
  }
  const auto own = tarn::open<std::int64_t, 1>("own"), shared = tarn::open<std::int64_t, 1>("shared");
  try {
    if (role == "hold") tarn::step(tarn::exclusive(shared), [&] { std::cout << +shared(0) << std::endl, std::cin.get(); });
    if (role == "intrude") own(0) += 10;
    if (role == "step") tarn::step(tarn::exclusive(own), [&] {
      own(0) = own(0) + 1;
      shared(0) += 1;
      std::cout << std::endl;
    });
    std::cout << "saved" << std::endl;
  } catch (const tarn::Error& error) {
    std::cout << error.what() << std::endl;
  }
}
"""
)
cluster = Cluster(3)
cluster.start(actor, "create").wait()
holder = cluster.start(actor, "hold")
holder.stdout.readline()
step = cluster.start(actor, "step")
step.stdout.readline()
intruder = cluster.start(actor, "intrude")
time.sleep(12)
cluster.down()
time.sleep(10)
cluster.up()
time.sleep(15)
holder.communicate("\n", timeout=60)
said = step.communicate(timeout=60)[0].strip()
intruder.communicate(timeout=60)
verdict(said == "saved", f"the step: {said}")
