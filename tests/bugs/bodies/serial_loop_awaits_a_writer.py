"""A program hangs if a serial body waits for a thread that writes an array, or an exclusive step for one that runs a serial loop.

Expected: it ends, with the plain program's result or an error.
Cause: a serial loop locks every open array, and Tarn can't see which thread waits for which.
"""

# Open bug: expected to fail.

from rig import Cluster, program, verdict

job = program(
    r"""
#include <future>
#include <thread>
#include <tarn/tarn.hpp>
int visits;
std::promise<void> asked, answered;
int main(int, char** words) {
  const std::string waiter = words[1];
  const auto a = tarn::create<long>(waiter, tarn::Domain(4));
  if (waiter == "step") {
    const auto loop = [] { tarn::forall(tarn::Domain(2), [](tarn::Index) { ++visits; }); };
    tarn::step(tarn::exclusive(a), [&] { std::async(std::launch::async, loop).get(); });
    return 0;
  }
  const std::jthread writer([&] { asked.get_future().wait(), a(0) = 1, answered.set_value(); });
  tarn::forall(tarn::Domain(1), [](tarn::Index) { ++visits, asked.set_value(), answered.get_future().wait(); });
}
"""
)
cluster = Cluster()
hung = [who for who in ("body", "step") if cluster.run(job, who, limit=10).returncode == 124]
verdict(not hung, f"these never ended their wait: {hung}")
