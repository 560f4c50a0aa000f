"""A body that writes just beside its tile or line fails its loop, and changes no array."""

from rig import Cluster, program, undecided, verdict

built = program(
    r"""
#include <tarn/tarn.hpp>
#include <cstdio>
using tarn::Index;
using Tile = tarn::Tile<double, 2>;
int main() {
  const tarn::Domain map{64, 48};
  const auto a = tarn::create<double>("a", map), b = tarn::create<double>("b", map);
  const auto say = [&](auto loop) {
    bool has_failed = false;
    try {
      loop();
    } catch (const tarn::Error& error) {
      has_failed = std::string(error.what()).find("outside") != std::string::npos;
    }
    const auto both = [=](Index y, Index x) { return a(y, x) + b(y, x); };
    std::printf("%d:%g ", has_failed, tarn::reduce(map, tarn::sum, both));
  };
  const auto write = [&](Index row, bool is_of_first) {
    say([&] {
      tarn::for_tiles(tarn::tiles({16, tarn::kWhole}), tarn::inout(a), tarn::inout(b),
                      [=](Tile one, Tile other) { (is_of_first ? one : other)(row, 40) = 1; });
    });
  };
  write(16, true), write(-1, false), write(16, false), write(-1, true);
  say([&] {
    tarn::for_lines(tarn::axis(1), tarn::out(a), tarn::out(b),
                    [](Index, std::span<double> one, std::span<double>) { *one.end() = 1; });
  });
  write(15, true);
}
"""
)
done = Cluster(3, "--threads", 2, "--memory", "256M").run(built)
if not done.stdout:
    undecided(done.stderr[-300:])
verdict(done.stdout == "1:0 " * 5 + "0:4 ", f"whether each failed, and the total: {done.stdout}")
