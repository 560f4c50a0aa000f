"""A job whose program sets its first values outside a step doesn't resume on those, in whatever way they are set.

Jobs that overwrite only scratch space, or values that they have read, do resume. So does one that follows the error's advice.
"""

from rig import Cluster, must, program, verdict

built = program(
    r"""
#include <tarn/tarn.hpp>
#include <cstdio>
int main(int, char** words) try {
  const std::string job = words[1], habit = words[2];
  const auto all = tarn::Domain{50}.distributed(tarn::Distribution::block, {16});
  const auto get = [&](const std::string& name) {
    return tarn::list(name).empty() ? tarn::create<long>(name, all) : tarn::open<long, 1>(name);
  };
  const auto u = get(job + "/u"), v = get(job + "/v");
  const auto clear = [&](auto a) { tarn::forall(all, [=](tarn::Index k) { a(k) = 0; }); };
  if (habit == "loop") clear(u);
  if (habit == "step") tarn::step([&] { clear(v), clear(u); });
  if (habit == "put") u.put(std::vector<long>(50));
  if (habit == "puts") for (int k = 0; k < 50; k += 10) u.put({{k}, {10}}, std::vector<long>(10));
  if (habit == "elements") for (int k = 0; k < 50; ++k) u(k) = 0;
  if (habit == "advised") tarn::step(tarn::named(job + "/start"), [&] { clear(u); });
  if (habit == "scratch") clear(v);
  if (habit == "accepted") u.put(std::vector<long>(50, std::atoi(words[3]) - 2)), tarn::accept_job(job);
  if (habit == "edge") u(0) = 0;
  if (habit == "rewrites") u.put(u.get());
  if (habit == "clips") tarn::forall(all, [=](tarn::Index k) { u(k) = std::max<long>(u(k), 0); });
  for (int day = 0; day < std::atoi(words[3]); ++day) {
    if (habit == "daily") clear(v);
    tarn::step(tarn::named(job + "/" + std::to_string(day)), [&] {
      if (habit != "daily") tarn::forall(all, [=](tarn::Index k) { v(k) = 0; });
      tarn::forall(all, [=](tarn::Index k) { v(k) += u(k) + 1; });
      tarn::forall(all, [=](tarn::Index k) { u(k) = v(k); });
    });
    if (habit == "daily") v.get();
  }
  std::printf("%ld", +u(49));
} catch (const tarn::Error& error) { std::puts(error.what()); }
""",
    "-O1",
)
PYTHON = """
import sys, tarn, xarray as xr
name, length, days = sys.argv[1], *map(int, sys.argv[2:])
if not tarn.names(name): tarn.save(xr.DataArray([0] * length), name)
tarn.open(name)[:] = 0
try:
    for day in range(days): tarn.step(lambda: tarn.save(tarn.open_dataarray(name) + 1, name, mode="w"), name=f"{name}{day}")
    print(tarn.open(name)[0])
except tarn.Error as error: print(error)
"""
cluster = Cluster()


def check(words: list[object], must_refuse: bool, policy: str) -> None:
    env = cluster.env | {"TARN_POLICY": policy}
    first, second = (must(*words, days, env=env).strip() for days in (2, 4))
    if first != "2" or ("has since overwritten" not in second if must_refuse else second != "4"):
        verdict(False, f"{words[-2:]}: two days gave {first}, and four {second}")


RESETS = "loop", "step", "put", "puts", "elements"
for policy in "workers", "program":
    for habit in *RESETS, "advised", "scratch", "accepted", "edge", "rewrites", "clips", "daily":
        check([built, f"{policy}-{habit}", habit], habit in RESETS, policy)
check(["/usr/bin/python3", "-c", PYTHON, "run/day", 1], True, "workers")
check(["/usr/bin/python3", "-c", PYTHON, "alone", 1000], True, "program")
cluster.tarn("job", "forget", "workers-loop")
said = must(built, "workers-loop", "advised", 4, env=cluster.env)
verdict(said == "4", f"after the advice, four days gave {said}")
