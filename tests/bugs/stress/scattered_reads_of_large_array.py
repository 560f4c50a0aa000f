"""A loop that makes three million scattered reads of a 30 TB array, and writes its results, can't be saved.

Promise: the brief's irregular lookups in a 30 TB array. docs/program/errors.md lists the limits, and has none on what a loop reads; with every majority up there
is no error but Conflict (docs/guarantees.md).

What happens: the loop runs, and its commit fails with "a log entry of 41316932 bytes is over the limit of 33554432". On a busy machine it instead
ends after some 40 s with "group 2 needs 2 of its replicas, but node 0 and node 1 and node 2 are not answering", though all are up. It shows in every run. The array is
unwritten, so the case needs no disk, but about 3 GiB of memory. The control makes 200,000 such reads.

Expected: the loop is saved.

Cause: claim_in (src/store/client/snapshots.cpp) gives every group the whole set of blocks that the loop read, at 16 bytes for each run of them, and every group logs it in one
Prepare entry. Past about two million runs that is over kMaxEntryBytes (src/store/replication/raft.cpp), whatever the number of nodes. Well below that, each of a large cluster's groups would be
sent and would log tens of MB for one loop. A node also decodes the set on its event loop, which can take longer than the 400 ms that the router waits (kRouterCalls), so the request is sent again and again.
A claim should hold only the group's own blocks, and be coarsened or staged in parts if it is still large.
"""

# Open bug: expected to fail.

from rig import Cluster, program, undecided, verdict

lookups = program(
    r"""
#include <cstdio>
#include <tarn/tarn.hpp>
using tarn::Domain, tarn::Index;

inline std::uint64_t scramble(std::uint64_t k) {
  k = (k + 1) * 0x9e3779b97f4a7c15;
  return ((k ^ k >> 29) * 0xbf58476d1ce4e5b9) >> 16;
}

int main(int, char** words) try {
  constexpr Index kLevels = 32, kSide = 350'000;
  const Index count = std::atol(words[1]);
  tarn::remove("field");
  tarn::remove("found");
  const auto field = tarn::create<double>("field", Domain{kLevels, kSide, kSide});
  const auto found = tarn::create<double>("found", Domain{count});
  tarn::forall(found.domain(), [=](Index k) {
    found(k) = 1 + field(scramble(3 * k) % kLevels, scramble(3 * k + 1) % kSide, scramble(3 * k + 2) % kSide);
  });
  std::puts(found.get() == std::vector<double>(count, 1) ? "saved" : "wrong values");
} catch (const tarn::Error& error) {
  std::puts(error.what());
}
"""
)
cluster = Cluster(3, "--threads", 1, "--memory", "8G")
if (said := cluster.run(lookups, 200_000).stdout.strip()) != "saved":
    undecided(f"the control: {said}")
done = cluster.run(lookups, 3_000_000, limit=100)
verdict(done.stdout.strip() == "saved", done.stdout or done.stderr[-200:])
