"""A suspended exclusive step whose locks lapse in only some groups doesn't deadlock with the next, and blames no array."""

import itertools
import json
import signal
import time

from rig import Cluster, program, verdict

actor = program(
    r"""
#include <tarn/tarn.hpp>
#include <iostream>
int main(int, char** argv) {
  const std::string role = argv[1];
  const auto domain = tarn::Domain{256}.distributed(tarn::Distribution::block_cyclic, {1});
  if (role == "create") {
    for (const char* name : {"shared", "log"}) tarn::create<std::int64_t>(name, domain);
    return 0;
  }
  const auto shared = tarn::open<std::int64_t, 1>("shared"), log = tarn::open<std::int64_t, 1>("log");
  const auto await_word = [] { std::cout << std::endl, std::cin.get(); };
  if (role == "show") return std::cout << +shared(0) << ' ' << +shared(255) << ' ' << +log(0), 0;
  if (role == "rival") await_word();
  try {
    tarn::step(tarn::exclusive(shared), [&] {
      if (role != "rival") await_word(), log(0) += 1;
      for (tarn::Index k = 0; k < 256; ++k) role == "reader" ? void(shared(k) = shared(k) + 1) : void(shared(k) += 1);
    });
    std::cout << "saved" << std::endl;
  } catch (const tarn::Error& error) {
    std::cout << error.what() << std::endl;
  }
}
"""
)
cluster = Cluster(6)
cluster.start(actor, "create").wait()
groups = [
    {replica["node"] for replica in group["replicas"]}
    for group in json.loads(cluster.tarn("status", "--json").stdout)["groups"]
]
# Lockers of the first array queue in one of the first groups. Without a majority, a later group keeps its lock.
frozen = next(
    pair
    for group in reversed(groups)
    for pair in itertools.combinations(group, 2)
    if not any(first.issuperset(pair) for first in groups[:3])
)


def suspend(role: str) -> tuple[str, str]:
    """Gives what the step and its rival said."""
    step, rival = cluster.start(actor, role), cluster.start(actor, "rival")
    for caller in step, rival:
        caller.stdout.readline()
    for node in frozen:
        cluster.signal(node, signal.SIGSTOP)
    step.send_signal(signal.SIGSTOP)
    print(file=rival.stdin, flush=True)
    time.sleep(8)
    step.send_signal(signal.SIGCONT)
    for node in frozen:
        cluster.signal(node, signal.SIGCONT)
    return step.communicate("\n", timeout=100)[0].strip(), rival.communicate(timeout=100)[0].strip()


reader, first_rival = suspend("reader")
adder, second_rival = suspend("adder")
steps = 1 + (reader == "saved")
values = cluster.run(actor, "show").stdout
verdict(
    (reader == "saved" or "lost its locks" in reader)
    and {first_rival, adder, second_rival} == {"saved"}
    and values == f"{steps + 2} {steps + 2} {steps}",
    f"values {values}; rivals: {first_rival}, {second_rival}; a step that adds: {adder}; one that reads: {reader}",
)
