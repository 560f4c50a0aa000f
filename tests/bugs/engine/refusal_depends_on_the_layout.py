"""A loop that calls `rand` early and writes a global late has one outcome in every layout."""

from _bodies import account, program
from rig import Cluster, undecided, verdict

SOURCE = r"""
long clipped = 0;
void test(const std::string& block) {
  auto wind = fresh<double>("wind", Domain{100000}.distributed(tarn::Distribution::block, {std::stol(block)}));
  wind(10) = NAN;
  wind(90000) = 500;
  try {
    tarn::forall(wind.domain(), [=](Index k) {
      if (std::isnan(wind(k))) wind(k) = GUESS;
      if (wind(k) > 100) wind(k) = 100, ++clipped;
    });
    std::printf("saved %g and %g", +wind(10), +wind(90000));
  } catch (const tarn::Error&) { std::printf("an error"); }
}
"""
cluster = Cluster(3)


def outcomes(guess: str) -> dict[int, str]:
    built = program(SOURCE, f"-DGUESS={guess}")
    runs = {block: cluster.run(built, block) for block in (100, 1000, 30000, 100000)}
    return {
        block: account(done) if done.returncode else done.stdout for block, done in runs.items()
    }


control = outcomes("3")
if set(control.values()) != {"saved 3 and 100"}:
    undecided(f"without rand(): {control}")
seen = outcomes("std::rand()%10")
verdict(len(set(seen.values())) == 1, f"by the size of blocks: {seen}")
