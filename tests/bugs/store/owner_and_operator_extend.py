"""Promise: docs/program/growing.md: an array may be extended by "its owner, or the operator", and of two programs at once "one that
is overtaken throws Conflict, and adds nothing". Promise 1 of docs/guarantees.md.
"""


from rig import SCRATCH, TARN, Cluster, must, program, undecided, verdict

extend = program(
    r"""
#include <tarn/tarn.hpp>
#include <iostream>
int main(int, char** argv) {
  const std::string role = argv[1], name = argv[2];
  if (role == "create") return tarn::create<int>(name, tarn::Domain{0, 100}.growing()), 0;
  if (role == "read") {
    const auto all = tarn::open<int, 2>(name).get();
    std::cout << all.size() / 100 << " day of " << (all.empty() ? 0 : all.back()) << std::endl;
    return 0;
  }
  try {
    tarn::extend<int, 2>(name, 1, [&](const auto& longer, tarn::Index first) {
      longer.put({{first, 0}, {1, 100}}, std::vector<int>(100, role == "slow" ? 1 : 2));
      if (role == "slow") std::cout << "filling" << std::endl, std::cin.get();
    });
    std::cout << "added" << std::endl;
  } catch (const tarn::Conflict&) {
    std::cout << "Conflict" << std::endl;
  } catch (const tarn::Error&) {
    std::cout << "Error" << std::endl;
  }
}
"""
)
cluster = Cluster(3)
must(TARN, "user", "key", "ann", "--to", SCRATCH / "ann", env=cluster.env)
ann, operator = {"TARN_CLUSTER": str(SCRATCH / "ann/cluster.toml")}, cluster.env


def race(name: str, rival: dict[str, str]) -> tuple[bool, str]:
    must(extend, "create", name, env=ann)
    slow = cluster.start(extend, "slow", name, env=ann)
    slow.stdout.readline()
    quick = must(extend, "quick", name, env=rival).strip()
    late = slow.communicate("\n", timeout=60)[0].strip()
    found = must(extend, "read", name, env=ann).strip()
    right = found == {(True, False): "1 day of 2", (False, True): "1 day of 1"}.get(
        (quick == "added", late == "added")
    )
    return right, f"the rival's day of 2s: {quick}; Ann's day of 1s: {late}; the array has {found}"


if not (control := race("control", ann))[0]:
    undecided(f"with both programs Ann's, {control[1]}")
verdict(*race("sst", operator))
