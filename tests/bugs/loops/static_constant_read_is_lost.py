"""What a static's initialiser reads is in its step's read set."""

import rig

SOURCE = r"""
#include <tarn/tarn.hpp>
#include <cstdio>
#include <string>
#include <thread>
using tarn::Index;
int main(int, char** arguments) {
  const std::string kind = arguments[1];
  auto count = tarn::create<int>(kind, tarn::Domain{10});
  const char* ending = "saved";
  bool rival_wrote = false;
  try {
    tarn::step([&] {
      if (kind == "static")
        tarn::forall(tarn::Domain{1}, [=](Index) { static const int base = count(0); count(0) = base + 1; });
      else
        tarn::forall(tarn::Domain{1}, [=](Index) { const int base = count(0); count(0) = base + 1; });
      std::thread([&] { count(0) += 10, rival_wrote = true; }).join();
    });
  } catch (const tarn::Error&) {
    ending = rival_wrote ? "threw" : "refused";
  }
  std::printf("%s %d\n", ending, +count(0));
}
"""

program, cluster = rig.program(SOURCE), rig.Cluster()
if (control := rig.must(program, "local", env=cluster.env).strip()) != "threw 10":
    rig.undecided(f"the control gave {control}")
said = rig.must(program, "static", env=cluster.env).strip()
rig.verdict(
    said in ("threw 10", "saved 11", "refused 0"),
    f"after += 10 and a step that adds 1, the step's ending and the count are: {said}",
)
