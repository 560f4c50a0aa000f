"""Under `ulimit -v`, a `collect` of three million ints succeeds or throws, and doesn't end its program."""

# Open bug: expected to fail.
from rig import Cluster, program, undecided, verdict

built = program(
    r"""
#include <tarn/tarn.hpp>
#include <cstdio>
int main(int, char** words) try {
  const auto a = tarn::create<int>(words[1], tarn::Domain{3'000'000});
  tarn::forall(a.domain(), [=](tarn::Index k) { a(k) = k; });
  const std::vector<int> all = words[1][0] == 'g' ? a.get() : tarn::collect(a.domain(), [=](tarn::Index k) { return +a(k); });
  std::printf("%zu\n", all.size());
} catch (const std::exception& error) {
  std::printf("threw %s\n", error.what());
}
"""
)
cluster = Cluster()


def within(mib: int, name: str):
    return cluster.run("sh", "-c", f'ulimit -v {mib << 10}; exec "$0" {name}{mib}', built, limit=30)


fair = [mib for mib in range(120, 440, 40) if within(mib, "get").stdout == "3000000\n"]
if not fair:
    undecided("no limit was enough for the control")
ended = {mib: done.returncode for mib in fair if (done := within(mib, "collect")).returncode}
verdict(
    not ended,
    f"{len(ended)} of {len(fair)} limits that suffice for a get ended the program: {ended}",
)
