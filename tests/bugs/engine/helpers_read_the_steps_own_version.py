"""A worker that takes over the end of another's sweep reads each block as that one would have.

The block may be as in the snapshot, uploaded by an earlier step that shares the workspace, rewritten by this step,
or patched in a few elements. The random policy hands over ranges at every chance. ROUNDS=n runs each kind n times.
"""

import os
import re

from _bodies import program
from rig import Cluster, undecided, verdict

built = program(
    r"""
using u64 = std::uint64_t;
constexpr Index kRows = 2048, kColumns = 2048, kLookups = 400'000, kBins = 1000;

inline u64 mix(u64 v) {
  v = (v ^ v >> 32) * 0xd6e8feb86659fd93;
  return (v ^ v >> 32) * 0xd6e8feb86659fd93 >> 8;
}
inline bool is_patched(Index y, Index x) { return y % 16 == 0 && y % 96 < 32 && x % 64 == 0; }

void test(const std::string&) {
  const auto field = fresh<u64>("field", Domain(kRows, kColumns).distributed(tarn::Distribution::block, {32, 128}));
  const auto out = fresh<u64>("out", Domain(kLookups));
  u64 salt = 0;
  for (int kind = 0; std::scanf("%d", &kind) == 1;) {
    const auto counts = fresh<long>("counts", Domain(kBins));
    const u64 patch = kind == 3 ? 7 : 0;
    ++salt;
    const auto value = [=](Index y, Index x) { return mix(salt << 32 | y * kColumns + x); };
    const auto fill = [&] { tarn::forall(field.domain(), [=](Index y, Index x) { field(y, x) = value(y, x); }); };
    const auto change = [&] {
      tarn::forall(Domain(kRows / 16, kColumns / 64), [=](Index y, Index x) {
        if (is_patched(16 * y, 64 * x)) field(16 * y, 64 * x) += patch;
      });
    };
    const auto look_up = [=](auto read, Index k) {
      const u64 first = read(mix(k) % kRows, mix(k) / kRows % kColumns);
      return first + read(first % (kRows / 16) * 16, first / kRows % (kColumns / 64) * 64);
    };
    u64 total = 0;
    const auto use = [&] {
      tarn::forall(out.domain(), [=](Index k) {
        out(k) = look_up([&](Index y, Index x) -> u64 { return field(y, x); }, k);
        counts(mix(k) % kBins) += 1;
      });
      total = tarn::reduce(field.domain(), tarn::sum, [=](Index y, Index x) { return mix(field(y, x) + x); });
    };
    if (kind == 0) {
      fill();
      tarn::step(tarn::deferred, use);
    } else {
      tarn::Saving filled;
      if (kind != 2) filled = tarn::step_async(fill);
      tarn::step_async(tarn::deferred, [&] {
        if (kind == 2) fill();
        if (kind == 3) change();
        use();
      }).wait();
    }

    const auto plain = [=](Index y, Index x) { return value(y, x) + (is_patched(y, x) ? patch : 0); };
    std::vector<u64> plain_out(kLookups);
    std::vector<long> plain_counts(kBins);
    for (Index k = 0; k < kLookups; ++k) plain_out[k] = look_up(plain, k), ++plain_counts[mix(k) % kBins];
    for (Index k = 0; k < kRows * kColumns; ++k) total -= mix(plain(k / kColumns, k % kColumns) + k % kColumns);
    std::fprintf(stderr, "kind %d %s\n", kind, total == 0 && out.get() == plain_out && counts.get() == plain_counts ? "same" : "WRONG");
  }
}
""",
    "-w",
)
KINDS, MOST_TRIES = range(4), 20

cluster = Cluster(4, "--threads", 2, "--memory", "16M")  # A node's part of the field is 8 MiB.
settings = {"TARN_REPORT": "2", "TARN_POLICY": "random"}
unseen = set(KINDS)
for _ in range(MOST_TRIES):
    kinds = sorted(unseen) * int(os.environ.get("ROUNDS", 1))
    child = cluster.start(built, env=settings)
    report = child.communicate("\n".join(map(str, kinds)))[1]
    steps = re.findall(r"(.*?)^kind (\d) same$", report, re.S | re.M)
    if child.returncode != 0 or len(steps) != len(kinds):
        verdict(False, f"{re.findall('kind .*', report)}: {report[-300:]}")
    unseen -= {int(kind) for lines, kind in steps if " ranges_given=" in lines}
    if not unseen:
        verdict(True, "all agreed, and each kind gave ranges")
undecided(f"kinds {sorted(unseen)} gave no ranges")
