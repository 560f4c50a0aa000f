"""A C++ job resumes if its first step only checks an input, before the program has opened any other array."""

from rig import Cluster, must, program, undecided, verdict

JOB = program(
    r"""
#include <tarn/tarn.hpp>
#include <cstdio>
int main(int, char** words) try {
  const std::string job = words[1];
  const auto get = [&](const std::string& name) {
    return tarn::list(job + name).empty() ? tarn::create<long>(job + name, tarn::Domain{4}) : tarn::open<long, 1>(job + name);
  };
  const auto input = get("-input");
  auto total = job == "control" ? get("-total") : input;
  tarn::step(tarn::named(job + "/check"), [&] { if (input(0) < 0) std::abort(); });
  total = get("-total");
  for (int day = 0; day < std::atoi(words[2]); ++day)
    tarn::step(tarn::named(job + "/" + std::to_string(day)), [&] { total(0) += input(0) + 1; });
  std::printf("%ld", +total(0));
} catch (const tarn::Error& error) { std::puts(error.what()); }
""",
    "-O0",
)
cluster = Cluster()
control, said = (
    [must(JOB, job, days, env=cluster.env) for days in (2, 3)] for job in ("control", "run")
)
if control != ["2", "3"]:
    undecided(f"the control gave {control}")
verdict(said == ["2", "3"], f"two days, and then three, gave {said}")
