"""A program hangs if a serial body waits for another thread's serial loop, or polls for a thread that writes an array.
So it does if an exclusive step polls for a serial loop.

Expected: it ends, with the plain program's result or an error.
Cause: serial loops run one at a time and lock every open array, and a poll can't be told from work.
"""

# Open bug: expected to fail.

from rig import Cluster, program, verdict

job = program(
    r"""
#include <future>
#include <tarn/tarn.hpp>
int visits, other_visits;
std::promise<void> asked;
std::future<void> other;
void poll() {
  while (other.wait_for(std::chrono::milliseconds(50)) != std::future_status::ready) {}
}
int main(int, char** words) {
  const std::string kind = words[1];
  const auto a = tarn::create<long>(kind, tarn::Domain(4));
  other = std::async(std::launch::async, [=] {
    asked.get_future().wait();
    if (kind == "polling-body") a(0) = 1;
    else tarn::forall(tarn::Domain(2), [](tarn::Index) { ++other_visits; });
  });
  if (kind == "polling-step") tarn::step(tarn::exclusive(a), [] { asked.set_value(), poll(); });
  else tarn::forall(tarn::Domain(1), [polls = kind == "polling-body"](tarn::Index) {
    ++visits, asked.set_value();
    polls ? poll() : other.wait();
  });
}
"""
)
cluster = Cluster()
kinds = ("waiting-body", "polling-body", "polling-step")
hung = [kind for kind in kinds if cluster.run(job, kind, limit=5).returncode == 124]
verdict(not hung, f"these never ended their wait: {hung}")
