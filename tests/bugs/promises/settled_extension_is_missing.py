"""`settle` says that an extension was applied, but the array has not grown and the new values are nowhere.

Promise (B1, D4, D51): after OutcomeUnknown "the write may still take effect, all of it or none", and `settle` answers "applied", or "not applied and
never will be" (docs/program/errors.md, docs/guarantees.md).
What happens: threads extend arrays of their own, with the manual's own recipe for OutcomeUnknown, and all nodes pause for 32 s just as they have begun. Some get an ID for which
`settle` gives true, so they count that day as saved. Their function never ran, and the array is a day short.
Expected: each array is as long as the extensions that returned or were settled as applied. A plain Error would be right too.
How often: nearly every run, in several of the 60 threads. If the first pause catches none there is a second.
Cause: Extension::write (src/caller/library/extend.cpp) first edits the catalog to reserve the new part. That edit's OutcomeUnknown reaches the user
with the reservation's call ID. Only the last edit's ID stands for the extension.
"""

# Open bug: expected to fail.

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
