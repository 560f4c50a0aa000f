"""Promise: "Any Error but OutcomeUnknown means that nothing was written" (docs/guarantees.md, docs/program/errors.md). After
`rename`, "handles stay valid" (docs/program/arrays.md).
"""


from rig import Cluster, must, program, undecided, verdict

daily = program(
    r"""
#include <tarn/tarn.hpp>
#include <iostream>
int main(int, char** argv) {
  const std::string name = argv[1];
  tarn::create<int>(name, tarn::Domain{0, 100}.growing());
  auto days = tarn::create<std::int64_t>(name + "/days", tarn::Domain{1});
  try {
    tarn::extend<int, 2>(name, 1, [&](const auto& longer, tarn::Index first) {
      longer.put({{first, 0}, {1, 100}}, std::vector<int>(100, 1));
      days(0) += 1;
      std::cout << "filling" << std::endl, std::cin.get();
    });
    std::cout << "returned";
  } catch (const tarn::OutcomeUnknown&) {
    std::cout << "OutcomeUnknown";
  } catch (const tarn::Error&) {
    std::cout << "Error";
  }
}
"""
)
cluster = Cluster(3)


def extend(name: str, renamed: str) -> tuple[str, int, int]:
    adder = cluster.start(daily, name)
    adder.stdout.readline()
    if renamed != name:
        must(
            "/usr/bin/python3",
            "-c",
            f"import tarn; tarn.rename('{name}', '{renamed}')",
            env=cluster.env,
        )
    ended = adder.communicate("\n", timeout=60)[0]
    found = must(
        "/usr/bin/python3",
        "-c",
        f"import tarn; print(tarn.open('{renamed}').shape[0], tarn.open('{name}/days')[0])",
        env=cluster.env,
    )
    return ended, *map(int, found.split())


if (control := extend("control", "control")) != ("returned", 1, 1):
    undecided(f"with no renaming: {control}")
ended, length, counted = extend("sst", "sst-2027")
verdict(
    (ended, length, counted) in {("returned", 1, 1), ("Error", 0, 0)},
    f"extend ended with {ended}; the array has {length} days, and the counter says {counted}",
)
