"""With much memory, a loop that changes under 2,048 elements in each of many blocks is refused. That is about 1% of a real machine's field.

Promise: docs/program/errors.md lists the limits, and does not have this one. With every majority up there is no error but Conflict (docs/guarantees.md).

What happens, in 9c2dd481: the loop runs, and then fails with "a loop or step has over 512 MiB of scattered writes in one group". That is 45 million elements, or 1% of a group of 37 GB.
It takes a --memory of over about 24G, as in the manual's example of 64G, since with less the worker keeps whole blocks. It showed in both runs.
Allow it 12 GiB of memory and 8 of disk. Its array is of bytes, and nearly all unwritten, only to keep it small.

Expected: the loop is saved.

Cause: as in sparse_update_stalls_nodes, every lightly changed block is saved as a patch. Their sum passes kMaxStagedBytes (src/store/blocks/transactions.cpp).
studies/beyond-memory/2-bound-patches.patch makes the case pass.
"""

from rig import Cluster, program, verdict

update = program(
    r"""
#include <cstdio>
#include <tarn/tarn.hpp>
using tarn::Index;
// So many blocks that the first 24,000 are all one group's.
constexpr Index kAll = 40'000'000, kBlocks = 24'000, kSide = 32768, kChanged = 2000;
int main() try {
  const auto a = tarn::create<std::int8_t>("a", tarn::Domain(kAll * kSide).distributed(tarn::Distribution::block, {kSide}));
  tarn::forall(tarn::Domain(kBlocks * kChanged), [=](Index k) { a(k / kChanged * kSide + k % kChanged * 16) = 1; });
  std::puts(a(kBlocks * kSide - kSide) == 1 ? "saved" : "a wrong value");
} catch (const tarn::Error& error) {
  std::puts(error.what());
}
"""
)
done = Cluster(3, "--threads", 2, "--memory", "64G").run(update, limit=300)
verdict(done.stdout.strip() == "saved", done.stdout or done.stderr[-200:])
