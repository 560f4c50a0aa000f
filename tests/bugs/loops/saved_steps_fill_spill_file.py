"""Steps that have been saved don't take the disk that another thread's unsaved writes need."""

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
