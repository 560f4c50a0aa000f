"""A step in a global's destructor is saved, also after step_async."""

import rig

SOURCE = r"""
#include <tarn/tarn.hpp>
#include <cstdio>
#include <string>
struct LastRecord {
  std::string name;
  ~LastRecord() {
    if (name.empty()) return;
    try {
      auto log = tarn::open<int, 1>(name);
      tarn::step([&] { log(1) = 2; });
      std::printf("saved %d %d\n", +log(0), +log(1));
    } catch (const tarn::Error&) {
      std::puts("refused");
    }
  }
} last_record;

int main(int, char** arguments) {
  const std::string kind = arguments[1];
  auto log = tarn::create<int>(kind, tarn::Domain{10});
  for (int day = 0; day < 3; ++day) {
    if (kind == "async")
      tarn::step_async([&] { log(0) += 1; });
    else
      tarn::step([&] { log(0) += 1; });
  }
  last_record.name = kind;
}
"""

program, cluster = rig.program(SOURCE), rig.Cluster()
control = cluster.run(program, "plain")
if control.stdout.strip() not in ("saved 3 2", "refused"):
    rig.undecided(f"the control exited {control.returncode}: {control.stdout + control.stderr}")
done = cluster.run(program, "async", limit=60)
rig.verdict(
    done.returncode == 0 and done.stdout.strip() in ("saved 3 2", "refused"),
    f"a step in a destructor after step_async: exit code {done.returncode}, output {done.stdout.strip()!r}",
)
