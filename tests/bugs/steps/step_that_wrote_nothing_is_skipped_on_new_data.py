"""A step that happened to write nothing is not skipped once the array that it read has been replaced.

With CONTROL=1 the first delivery has a negative value, and the step throws.
"""

import os

from rig import Cluster, must, program, verdict

built = program(
    r"""
#include <tarn/tarn.hpp>
#include <cstdio>
int main(int, char** words) {
  const tarn::Domain all{1000};
  tarn::remove("rain");
  const auto rain = tarn::create<double>("rain", all);
  rain.put(std::vector<double>(1000, std::atof(words[1])));
  const auto notes = tarn::list("notes").empty() ? tarn::create<int>("notes", tarn::Domain{1}) : tarn::open<int, 1>("notes");
  try {
    tarn::step(tarn::named("checks/clip"), [&] {
      tarn::forall(all, [=](tarn::Index k) { if (rain(k) < 0) rain(k) = 0; });
    });
    tarn::step(tarn::named("checks/note"), [&] { notes(0) = 1; });
    std::printf("%g\n", tarn::reduce(all, tarn::min, rain));
  } catch (const tarn::Error&) { std::puts("refused"); }
}
"""
)
cluster = Cluster()
must(built, -1 if "CONTROL" in os.environ else 2, env=cluster.env)
said = must(built, -5, env=cluster.env).strip()
verdict(said in ("refused", "0"), f"after the clipping, the least rain is: {said}")
