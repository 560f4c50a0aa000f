"""A serial body may wait for another thread's serial loop, or poll for a thread that writes an array in a step.
And an exclusive step may poll for a serial loop. A poll looks like work, so it is given 30 seconds.

A loop that goes ahead of a step which was only slow, and then meets its write, says so and writes nothing.
"""

from concurrent.futures import ThreadPoolExecutor

from rig import Cluster, program, verdict

job = program(
    r"""
#include <cstdio>
#include <future>
#include <thread>
#include <tarn/tarn.hpp>
int visits, other_visits;
std::promise<void> asked, has_read;
std::future<void> other;
void poll() {
  while (other.wait_for(std::chrono::milliseconds(50)) != std::future_status::ready) {}
}
int main(int, char** words) {
  const std::string kind = words[1];
  const auto a = tarn::create<long>(kind, tarn::Domain(4));
  other = std::async(std::launch::async, [=] {
    asked.get_future().wait();
    if (kind == "polling-body") tarn::step([=] { a(0) = 1; });
    else if (kind == "slow-step") tarn::forall(tarn::Domain(1), [=](tarn::Index) {
      a(1) = a(0) + ++other_visits, has_read.set_value();
    });
    else tarn::forall(tarn::Domain(2), [](tarn::Index) { ++other_visits; });
  });
  if (kind == "polling-step") tarn::step(tarn::exclusive(a), [] { asked.set_value(), poll(); });
  else if (kind == "slow-step") tarn::step(tarn::exclusive(a), [=] {
    asked.set_value();
    has_read.get_future().wait_for(std::chrono::hours(1));
    a(0) = 7;
  });
  else tarn::forall(tarn::Domain(1), [polls = kind == "polling-body"](tarn::Index) {
    ++visits, asked.set_value();
    polls ? poll() : other.wait();
  });
  try {
    other.get();
  } catch (const tarn::VariablesChanged& error) {
    std::printf("%s ", std::strstr(error.what(), "without its locks") ? "failed" : error.what());
  }
  std::printf("%d %d %ld %ld", visits, other_visits, +a(0), +a(1));
}
"""
)
cluster = Cluster()
wanted = {
    "waiting-body": "1 2 0 0",
    "polling-body": "1 0 1 0",
    "polling-step": "0 2 0 0",
    "slow-step": "failed 0 1 7 0",
}
with ThreadPoolExecutor(len(wanted)) as pool:
    got = dict(
        zip(
            wanted,
            pool.map(lambda kind: cluster.run(job, kind, limit=120).stdout, wanted),
            strict=True,
        )
    )
verdict(got == wanted, str(got))
