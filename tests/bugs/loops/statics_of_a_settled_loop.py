"""After an OutcomeUnknown, main has what the body did to its variables once, whatever settle says of its arrays.

gdb pauses the nodes just as the commit is sent.
"""

from rig import Cluster, program, verdict

subject = program(
    r"""
#include <tarn/tarn.hpp>
#include <csignal>
#include <cstdio>
#include <unistd.h>
using tarn::Domain, tarn::Index;

std::vector<Index> visited;
thread_local int visits;

auto patiently(auto call) {
  for (int tries = 1;; ++tries, sleep(1)) try {
    return call();
  } catch (const tarn::Error&) {
    if (tries == 20) throw;
  }
}

int main(int count, char** nodes) {
  const auto a = tarn::create<long>("a", Domain(1));
  try {
    tarn::forall(a.domain(), [=](Index k) { a(k) = 1, visited.push_back(k), ++visits; });
  } catch (const tarn::OutcomeUnknown& error) {
    for (int k = 1; k < count; ++k) kill(std::stoi(nodes[k]), SIGCONT);
    const std::size_t early = visited.size() + visits;
    const bool saved = patiently([&] { return tarn::settle(error.id()); });
    const long written = patiently([&] { return +a(0); });
    std::printf("early %zu, saved %d, array %ld, variables %zu %d\n", early, saved, written, visited.size(), visits);
  }
}
"""
)
cluster = Cluster(3)
pids = [cluster.pid(k) for k in range(3)]
orders = [
    "set breakpoint pending on",
    "set print thread-events off",
    "tbreak tarn::store::Client::commit",
    "run",
    "shell kill -STOP " + " ".join(map(str, pids)),
    "continue",
]
options = [word for order in orders for word in ("-ex", order)]
done = cluster.run("gdb", "-nx", "-batch", *options, "--args", subject, *pids, limit=300)
verdict(
    any(f"early 2, saved {n}, array {n}, variables 1 1" in done.stdout for n in (0, 1)),
    done.stdout[-200:] + done.stderr[-100:],
)
