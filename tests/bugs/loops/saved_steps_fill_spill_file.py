"""Steps that have been saved stay in the spill file, and another thread's small loop is refused for want of disk.

Promise (docs/guarantees.md): "Data beyond --memory changes time only. Unsaved writes must fit a node's disk".

What happens: with --memory 64M and --disk 160M, overlapped steps each fill a slab of 24 MiB. Once a slab is saved, another
thread sets it to zeros again. So never more than one slab is unsaved. After some 20 slabs, that thread's loop throws that "its
unsaved writes fit neither a node's memory nor its disk".

Expected: no error, as with steps that don't overlap (the control). Showed in four runs of six.

Cause: src/worker/workspace/workspace.cpp keeps a chain's saved blocks, up to eight times --memory, in the worker's one spill
file. Chain::persist() drops them only when a step of the same chain finds it full.
"""

# Open bug: expected to fail.

import rig

SOURCE = r"""
#include <tarn/tarn.hpp>
#include <cstdio>
#include <string>
#include <thread>
using tarn::Index;
int main(int, char** arguments) {
  const std::string kind = arguments[1];
  constexpr Index kSlab = 3 << 20, kSlabs = 30;
  auto a = tarn::create<std::uint64_t>(kind, tarn::Domain{kSlabs * kSlab}.distributed(tarn::Distribution::block_cyclic, {1 << 17}));
  std::string refusal;
  const auto clear = [&](Index first) {
    try {
      tarn::forall(tarn::Domain{kSlab}, [=](Index k) { a(first + k) = 0; });
    } catch (const tarn::Error& error) {
      refusal = error.what();
    }
  };
  tarn::Saving saving;
  for (Index first = 0; first < kSlabs * kSlab && refusal.empty(); first += kSlab) {
    saving = tarn::step_async([&] {
      if (first > 0) saving.wait(), std::thread(clear, first - kSlab).join();
      if (refusal.empty()) tarn::forall(tarn::Domain{kSlab}, [=](Index k) { a(first + k) = tarn::Random(1, k)(); });
    });
    if (kind == "in-turn") saving.wait();
  }
  saving.wait();
  tarn::remove(kind);
  std::puts(refusal.empty() ? "saved" : refusal.c_str());
}
"""

program, cluster = rig.program(SOURCE), rig.Cluster(
    3, "--threads", 2, "--memory", "64M", "--disk", "160M"
)
said = rig.must(program, "overlapped", env=cluster.env).strip()
if (
    said != "saved"
    and (control := rig.must(program, "in-turn", env=cluster.env).strip()) != "saved"
):
    rig.undecided(f"the control said {control}")
rig.verdict(said == "saved", f"beside steps that had been saved, the small loop said: {said}")
