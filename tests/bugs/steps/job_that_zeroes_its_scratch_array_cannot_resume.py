"""A job that zeroes its scratch array at its start resumes, though its steps fill that array by rows or only inside its edge."""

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
  const auto get = [&](const std::string& name) { return tarn::list(name).empty() ? tarn::create<double>(name, all) : tarn::open<double, 2>(name); };
  const auto u = get(job + "/u"), next = get(job + "/next");
  tarn::forall(all, [=](Index y, Index x) { next(y, x) = 0; });
  for (int day = 0; day < std::atoi(words[2]); ++day)
    tarn::step(tarn::named(job + "/" + std::to_string(day)), [&] {
      if (job == "control") tarn::forall(all, [=](Index y, Index x) { next(y, x) = u(y, x) + 1; });
      if (job == "rows") tarn::forall(tarn::Domain{n}, [=](Index y) { for (Index x = 0; x < n; ++x) next(y, x) = u(y, x) + 1; });
      if (job == "jacobi") tarn::forall(tarn::Domain{n - 2, n - 2}, [=](Index y, Index x) {
        next(y + 1, x + 1) = (u(y, x + 1) + u(y + 2, x + 1) + u(y + 1, x) + u(y + 1, x + 2)) / 4 + 1; });
      tarn::forall(all, [=](Index y, Index x) { u(y, x) = next(y, x); });
    });
  std::printf("%g", +u(20, 20));
} catch (const tarn::Error&) { std::printf("refused"); }
""",
    "-O1",
)
cluster = Cluster()
said = {}
for job in "control", "rows", "jacobi":
    for days in 2, 4:
        said[job] = must(built, job, days, env=cluster.env)
if said["control"] != "4":
    undecided(f"the control gave {said}")
verdict(set(said.values()) == {"4"}, f"four days gave {said}")
