"""A job of named steps, each of which adds 1 to every element of the array `total`."""

from rig import TARN, Cluster, must, program

JOB = program(
    """
#include <tarn/tarn.hpp>
#include <cstdio>
int main(int, char** words) {
  const tarn::Domain<1> all = tarn::Domain{4096}.distributed(tarn::Distribution::block, {64});
  if (tarn::list("total").empty()) tarn::create<long>("total", all);
  auto total = tarn::open<long, 1>("total");
  int ran = 0;
  try {
    for (int day = 0; day < std::atoi(words[1]); ++day)
      ran += tarn::step(tarn::named("job/day-" + std::to_string(day)), [&] {
        for (tarn::Index i = 0; i < 4096; ++i) total(i) += 1;
      });
  } catch (const tarn::Error& error) {
    std::fprintf(stderr, "%s\\n", error.what());
  }
  std::printf("%d %ld\\n", ran, +total(0));
}
"""
)


def run_job(cluster: Cluster, days: int) -> tuple[int, int, str]:
    """Gives how many steps ran, the total afterwards, and any error."""
    done = cluster.run(JOB, days)
    ran, total = map(int, done.stdout.split())
    return ran, total, done.stderr.strip()


def tarn(cluster: Cluster, *words: object) -> str:
    return must(TARN, *words, env=cluster.env)
