"""A step that catches the error of a loop whose body ended its worker conflicts over what that body read."""

from rig import Cluster, program, undecided, verdict

job = program(
    r"""
#include <unistd.h>
#include <cstdio>
#include <thread>
#include <tarn/tarn.hpp>
using tarn::Index;
int main(int, char** words) {
  const std::string how = words[1];
  const bool exits = how == "exit";
  const auto x = tarn::create<long>("x" + how, tarn::Domain{1}), flag = tarn::create<long>("f" + how, tarn::Domain{1});
  try {
    tarn::step([&] {  // Sets the flag if x is 0.
      try {
        tarn::forall(tarn::Domain{8}, [=](Index k) {
          if (k != 5 || x(0) != 0) return;
          if (exits) _exit(3);
          throw std::runtime_error("not ready");
        });
      } catch (const tarn::Error&) { flag(0) = 1; }
      // Sets x if the flag is 0. No serial order lets both write.
      std::thread([&] { tarn::step([&] { if (flag(0) == 0) x(0) = 1; }); }).join();
    });
    std::printf("both saved: flag %ld, x %ld", +flag(0), +x(0));
  } catch (const tarn::Conflict&) { std::printf("conflict"); }
}
"""
)
cluster = Cluster(3)
if (control := cluster.run(job, "throw").stdout) != "conflict":
    undecided(f"with an exception: {control}")
said = cluster.run(job, "exit").stdout
verdict(said == "conflict", said)
