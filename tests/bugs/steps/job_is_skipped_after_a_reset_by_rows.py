"""A job whose program overwrites its whole state piece by piece, outside a named step, doesn't resume on those first values."""

# Open bug: expected to fail.
from rig import Cluster, must, program, undecided, verdict

built = program(
    r"""
#include <tarn/tarn.hpp>
#include <cstdio>
using tarn::Index;
int main(int, char** words) try {
  const std::string job = words[1];
  const Index n = 40;
  const auto all = tarn::Domain{n, n};
  const auto u = tarn::list(job + "/u").empty() ? tarn::create<long>(job + "/u", all) : tarn::open<long, 2>(job + "/u");
  const auto clear = [&] { tarn::forall(all, [=](Index y, Index x) { u(y, x) = 0; }); };
  if (job == "control") clear();
  if (job == "async") tarn::step_async(clear);
  if (job == "puts") for (Index y = 0; y < n; ++y) u.put({{y, 0}, {1, n}}, std::vector<long>(n));
  if (job == "for") tarn::step([&] { for (Index k = 0; k < n * n; ++k) u(k / n, k % n) = 0; });
  if (job == "rows") tarn::forall(tarn::Domain{n}, [=](Index y) { for (Index x = 0; x < n; ++x) u(y, x) = 0; });
  for (int day = 0; day < std::atoi(words[2]); ++day) {
    const auto name = tarn::named(job + "/" + std::to_string(day));
    const auto advance = [&] { tarn::forall(all, [=](Index y, Index x) { u(y, x) = u(y, x) + 1; }); };
    if (job == "async") tarn::step_async(name, advance); else tarn::step(name, advance);
  }
  std::printf("%ld", +u(20, 20));
} catch (const tarn::Error&) { std::printf("refused"); }
""",
    "-O1",
)
cluster = Cluster()
said = {}
for job in "control", "async", "puts", "for", "rows":
    for days in 2, 4:
        said[job] = must(built, job, days, env=cluster.env)
if said["control"] != "refused":
    undecided(f"the control gave {said}")
verdict(set(said.values()) <= {"refused", "4"}, f"four days gave {said}")
