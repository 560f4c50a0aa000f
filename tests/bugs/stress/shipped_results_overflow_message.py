"""Calls of `on` that each return 40 MB succeed if they fetch, and fail the loop if they are shipped, as they are by default.

Promise: "Shipping or fetching never changes the output" (docs/guarantees.md, promise 4). A result of `on` may have 512 MiB (docs/program/errors.md, Limits).

What happens: with TARN_POLICY=adaptive or ship the loop fails with "a message of 1280001245 bytes is over the limit of 1 GiB; send it in parts". With fetch, the control, it gives
the right values. It shows in every run, and takes about 3 GiB of memory. Results of 5 MB do the same, if smaller ones came before them.

Expected: the right values under every policy.

Cause: Calls::ship_call (src/worker/execute/calls.cpp) fills a batch by the average size of earlier results, up to 32 calls if there were none and 256 otherwise, and Incoming::reply
(execute/incoming.cpp) returns all of a batch's results, with their writes, in one message. The server should answer in parts once a reply is large.
"""

# Open bug: expected to fail.

from rig import Cluster, program, undecided, verdict

calls = program(
    r"""
#include <cstdio>
#include <tarn/tarn.hpp>
using tarn::Domain, tarn::Index;

int main() try {
  constexpr Index kSize = 4'000'000, kCalls = 48, kBytes = 40'000'000;
  tarn::remove("seed");
  tarn::remove("last");
  const auto seed = tarn::create<std::int32_t>("seed", Domain{kSize});
  const auto last = tarn::create<std::int32_t>("last", Domain{kCalls});
  seed(0) = 3;
  seed(kSize - 1) = 3;
  for (const Index place : {Index{0}, kSize - 1}) {  // At least one is on another node than the loop.
    tarn::forall(last.domain(), [=](Index k) {
      const auto picture = tarn::on(seed(place), [=] { return std::vector<char>(kBytes, char(seed(place) + k)); });
      last(k) = picture.back();
    });
  }
  std::puts(last(0) == 3 && last(kCalls - 1) == kCalls + 2 ? "the right values" : "wrong values");
} catch (const tarn::Error& error) {
  std::puts(error.what());
}
"""
)
cluster = Cluster(3, "--threads", 1, "--memory", "8G")
said = {
    policy: cluster.run(calls, env={"TARN_POLICY": policy}, limit=50).stdout.strip()
    for policy in ("fetch", "adaptive", "ship")
}
if said["fetch"] != "the right values":
    undecided(f"the control: {said['fetch']}")
verdict(
    len(set(said.values())) == 1, "; ".join(f"{policy}: {words}" for policy, words in said.items())
)
