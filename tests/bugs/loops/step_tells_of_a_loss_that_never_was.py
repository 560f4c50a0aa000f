"""In a cluster that has lost nothing, a named step never says that a loss was accepted."""


from rig import Cluster, must, program, verdict

job = program(
    r"""
#include <chrono>
#include <cstdio>
#include <string>
#include <unistd.h>
#include <tarn/tarn.hpp>
int main(int, char** words) {
  const std::string verb = words[1];
  const auto rows = tarn::Domain{12, 96}.distributed(tarn::Distribution::block, tarn::Point<2>{1, 96});
  if (verb == "create") return tarn::create<long>("a", rows), 0;
  const auto end = std::chrono::steady_clock::now() + std::chrono::seconds(6);
  for (int k = getpid(); std::chrono::steady_clock::now() < end; ++k) {
    try {
      if (verb == "remove") {
        usleep(30000), tarn::remove("a"), tarn::create<long>("a", rows);
      } else {
        const auto a = tarn::open<long, 2>("a");
        tarn::step(tarn::named("s" + std::to_string(k % 3)), [&] { a(k % 3 * 4, 0) = 1; });
      }
    } catch (const tarn::Error& error) {
      if (std::string(error.what()).find("loss") != std::string::npos) std::puts(error.what());
    }
  }
}
""",
    "-O0",
)
cluster = Cluster(6)
must(job, "create", env=cluster.env)
verbs = ["step"] * 5 + ["remove"]
jobs = [cluster.start(job, verb) for verb in verbs]
said = [line for one in jobs for line in one.communicate()[0].splitlines()]
verdict(not said, f"{len(said)} steps spoke of a loss: {said[:1]}")
