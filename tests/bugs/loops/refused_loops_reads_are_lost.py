"""A step that catches a loop's error depends on what that loop read, also if the body was refused.

Promise: docs/reference/steps.md, "If it catches a failed loop's error, the step goes on without that loop, but depends on
what it read", and strict serializability (D39, D40).
Cause: Chain::run records the reads of an outcome that has a `failure`, and counts everything as read for dead workers and
limits. A body that is refused by a status (kBodyFailed, from Launch::give_up or statics::conclude) has neither.
"""

from rig import Cluster, program, verdict

job = program(
    r"""
#include <iostream>
#include <thread>
#include <tarn/tarn.hpp>
using tarn::Index;
int reports;
int main(int, char** words) {
  const std::string name = words[1];
  const char how = name[0];
  const auto bad = tarn::create<long>(name + "/bad", tarn::Domain(100));
  const auto alarm = tarn::create<long>(name + "/alarm", tarn::Domain(1));
  bad(7) = 1;
  long seen = -1;
  try {
    tarn::step([&] {
      try {
        tarn::forall(bad.domain(), [=](Index k) {
          if (bad(k) == 0) return;
          if (how == 't') throw std::runtime_error("bad data");
          if (how == 'p') std::getchar();
          if (how == 'f') ++reports, static_cast<void>(tarn::list("none"));
        });
      } catch (const tarn::Error&) {
        alarm(0) = 1;
      }
      // It sees no alarm, so it comes first. Then the loop would have found nothing bad.
      std::thread([&] { tarn::step([&] { seen = alarm(0), bad(7) = 0; }); }).join();
    });
    std::cout << "saved, with seen = " << seen << " and alarm = " << alarm(0);
  } catch (const tarn::Conflict&) {
    std::cout << "conflict";
  }
}
"""
)
cluster = Cluster(3)
said = {how: cluster.run(job, how, input="").stdout for how in ("throw", "pause", "forbidden")}
verdict(set(said.values()) == {"conflict"}, str(said))
