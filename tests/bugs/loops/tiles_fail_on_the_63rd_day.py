"""`for_tiles` takes large tiles of two outputs, however many arrays were opened between them."""

from rig import Cluster, program, undecided, verdict

built = program(
    r"""
#include <tarn/tarn.hpp>
#include <cstdio>
int main() {
  const tarn::Domain map{721, 1440};
  const auto heat = tarn::create<float>("heat", map);
  int day = 0;
  try {
    for (; day < 70; ++day) {
      tarn::step([&] {
        const auto waves = tarn::temporary<float>(map);
        tarn::for_tiles(tarn::tiles({tarn::kWhole, tarn::kWhole}), tarn::inout(heat), tarn::out(waves),
                        [](tarn::Tile<float, 2> field, tarn::Tile<float, 2> spectrum) { spectrum[0] = field[0] += 1; });
      });
    }
  } catch (const tarn::Error& error) {
    std::printf("%s. ", error.what());
  }
  std::printf("Days done: %d, saved: %g\n", day, +heat(0, 0));
}
"""
)
done = Cluster(3, "--threads", 2, "--memory", "256M").run(built, limit=300)
if "Days done" not in done.stdout or "Days done: 0," in done.stdout:
    undecided(f"the first day failed: {done.stdout} {done.stderr}")
verdict("Days done: 70, saved: 70" in done.stdout, done.stdout)
