"""A step that checks noise with a loop that throws on bad values never saves bad ones from a replay."""

from rig import Cluster, program, undecided, verdict

built = program(
    r"""
#include <tarn/tarn.hpp>
#include <chrono>
#include <cstdio>
using tarn::Index;
int main(int, char** words) {
  const std::string form = words[1];
  const auto depth = tarn::create<double>(form, tarn::Domain{1});
  int saved = 0, negative = 0;
  for (int trial = 0; trial < 60; ++trial) {
    try {
      tarn::step([&] {
        tarn::forall(depth.domain(), [=](Index k) {
          depth(k) = tarn::Random(std::chrono::steady_clock::now().time_since_epoch().count(), k).uniform() - 0.5;
        });
        const auto check = [=](Index k) { if (depth(k) < 0) throw std::runtime_error("a negative depth"); };
        if (form == "reduce") tarn::reduce(depth.domain(), tarn::sum, [=](Index k) { return check(k), 0; });
        else if (form == "on") tarn::on(depth(0), [=] { check(0); });
        else tarn::forall(depth.domain(), check);
        if (form != "calm") tarn::temporary<double>(tarn::Domain{4}).get();
      });
      ++saved, negative += depth(0) < 0;
    } catch (const tarn::Error&) {
    }
  }
  std::printf("%d %d\n", negative, saved);
}
"""
)
cluster, seen = Cluster(), {}
for form in "calm", "reduce", "forall", "on":
    done = cluster.run(built, form)
    if done.returncode:
        undecided(done.stderr[-300:])
    seen[form] = tuple(map(int, done.stdout.split()))
if seen["calm"][0] or not seen["calm"][1]:
    undecided(f"the control gave {seen}")
verdict(not any(bad for bad, _ in seen.values()), f"(negative depths saved, steps saved): {seen}")
