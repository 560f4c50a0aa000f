"""A step_async that fails leaves no array locked while the next step runs."""

import rig

SOURCE = r"""
#include <tarn/tarn.hpp>
#include <unistd.h>
#include <cstdio>
#include <future>
#include <string>
#include <thread>
using tarn::Index;
int main(int, char** arguments) {
  const std::string kind = arguments[1];
  auto state = tarn::create<double>(kind, tarn::Domain{4'000'000});
  // The rival's lock keeps the first step unsaved until the second has begun.
  std::promise<void> locked, begun;
  const std::jthread rival([&] {
    tarn::step(tarn::exclusive(state), [&] {
      locked.set_value(), begun.get_future().wait();
      if (kind == "conflict") state(0) = 5;
    });
  });
  locked.get_future().wait();
  tarn::step_async([&] {
    tarn::forall(state.domain(), [=](Index k) { state(k) = state(k) + tarn::Random(1, k).uniform(); });
  });
  try {
    tarn::step_async([&] {
      begun.set_value(), sleep(3);
      std::thread([&] { state(1) = 7; }).join();
    }).wait();
  } catch (const tarn::Conflict&) {
  }
  std::puts("ended");
}
"""

program, cluster = rig.program(SOURCE), rig.Cluster()
if rig.must(program, "alone", env=cluster.env, limit=40).strip() != "ended":
    rig.undecided("the control did not end")
done = cluster.run(program, "conflict", limit=45)
rig.verdict(
    done.stdout.strip() == "ended",
    f"an element write beside a step that follows a failed one: exit code {done.returncode} {done.stderr[-100:]}",
)
