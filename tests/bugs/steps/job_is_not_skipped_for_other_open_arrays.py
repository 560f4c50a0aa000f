"""A C++ job that is run again for another array, while its first remains, throws rather than skips its steps."""

from rig import Cluster, must, program, verdict

JOB = program(
    r"""
#include <tarn/tarn.hpp>
#include <cstdio>
int main(int, char** words) try {
  if (tarn::list(words[1]).empty()) tarn::create<long>(words[1], tarn::Domain{4});
  const auto total = tarn::open<long, 1>(words[1]);
  for (const char* step : {"run/0", "run/1"}) tarn::step(tarn::named(step), [&] { total(0) += 1; });
  std::printf("%ld", +total(0));
} catch (const tarn::Error&) { std::printf("refused"); }
""",
    "-O0",
)
cluster = Cluster()
said = [must(JOB, name, env=cluster.env) for name in ("a", "b", "a")]
verdict(said == ["2", "refused", "2"], f"for one array, another and the first, it gave {said}")
