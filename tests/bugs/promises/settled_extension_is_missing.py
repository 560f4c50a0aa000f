"""An extension that is settled as applied is there."""


import rig

SOURCE = r"""
#include <chrono>
#include <csignal>
#include <cstdio>
#include <thread>
#include <tarn/tarn.hpp>
using namespace std::chrono_literals;
int main(int count, char** words) {  // A prefix for the names, and the nodes' process IDs.
  using tarn::Index;
  const auto name = [&](int k) { return words[1] + std::to_string(k); };
  const auto extend = [&](int k) { tarn::extend<double, 2>(name(k), 1, [](const auto& longer, Index first) { longer(first, 0) = 1; }); };
  const auto retry = [](auto call) { for (;; std::this_thread::sleep_for(100ms)) try { return call(); } catch (const tarn::Error&) {} };
  for (int k = 0; k < 60; ++k) tarn::create<double>(name(k), tarn::Domain{0, 8}.growing()), extend(k);
  const auto pause = std::chrono::steady_clock::now() + 1s;
  std::vector<std::jthread> threads;
  for (int k = 0; k < 60; ++k) threads.emplace_back([&, k] {
    Index saved = 1;
    bool settled = false;
    std::this_thread::sleep_until(pause - k * k * 3us);
    try {
      extend(k), ++saved;
    } catch (const tarn::OutcomeUnknown& error) {
      saved += settled = retry([&] { return tarn::settle(error.id()); });
    } catch (const tarn::Error&) {}
    std::printf("%ld %ld %d\n", saved, retry([&] { return tarn::describe(name(k)).extents[0]; }), settled);
  });
  std::this_thread::sleep_until(pause);
  for (int k = 2; k < count; ++k) kill(std::stoi(words[k]), SIGSTOP);
  std::this_thread::sleep_for(32s);
  for (int k = 2; k < count; ++k) kill(std::stoi(words[k]), SIGCONT);
}
"""
cluster = rig.Cluster(3)
program = rig.program(SOURCE)
for prefix in ("first-", "second-"):
    done = cluster.run(program, prefix, *map(cluster.pid, range(3)))
    rows = [list(map(int, line.split())) for line in done.stdout.splitlines()]
    if len(rows) != 60:
        rig.undecided(f"the program failed: {done.stderr[-300:]}")
    if wrong := [(saved, length) for saved, length, _ in rows if saved != length]:
        break
rig.verdict(
    not wrong,
    f"{sum(row[2] for row in rows)} of 60 threads settled an extension as applied; {len(wrong)} arrays have another length than was confirmed (confirmed, found): {wrong[:4]}",
)
