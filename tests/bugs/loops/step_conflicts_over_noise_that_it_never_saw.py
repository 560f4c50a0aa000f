"""A step doesn't conflict over a clock's values that it never looked at, beside a deferred reduction or a dropped inner step."""

from rig import Cluster, program, undecided, verdict

built = program(
    r"""
#include <tarn/tarn.hpp>
#include <chrono>
#include <cstdio>
using tarn::Index;
int main(int, char** words) {
  const std::string form = words[1];
  const tarn::Domain line{11000};
  const auto stamp = tarn::create<long>(form + "/stamp", line), other = tarn::create<long>(form + "/other", line);
  const auto fill = [=] { tarn::forall(line, [=](Index k) { stamp(k) = std::chrono::system_clock::now().time_since_epoch().count(); }); };
  const auto look = [=] { return tarn::reduce(line, tarn::sum, [=](Index k) { return +other(k); }); };
  int conflicts = 0;
  for (int trial = 0; trial < 5; ++trial) {
    try {
      tarn::step(form == "deferred" ? tarn::deferred : tarn::StepOptions{}, [&] {
        fill();
        if (form != "inner") return look(), void(tarn::temporary<long>(tarn::Domain{4}).get());
        try {
          tarn::step([&] {
            tarn::forall(line, [=](Index k) { other(k) = std::to_string(k).size(); });
            if (look() > 0) throw std::runtime_error("the trial is rejected");
          });
        } catch (const std::runtime_error&) {
        }
      });
    } catch (const tarn::Conflict&) {
      ++conflicts;
    }
  }
  std::printf("%d", conflicts);
}
"""
)
cluster = Cluster()
seen = {form: cluster.run(built, form).stdout for form in ("plain", "deferred", "inner")}
if seen["plain"] != "0" or "" in seen.values():
    undecided(f"the runs printed {seen}")
verdict(set(seen.values()) == {"0"}, f"conflicts in 5 tries: {seen}")
