// Floods a landscape from many springs, one wave at a time. Each wave is one `collect` over the
// front, which marks the cells as wet and gives their dry neighbours.
#include <algorithm>

#include "common.hpp"

constexpr Index kSide = sized(950, 3'000), kSprings = sized(40, 400);

static bool is_wall(Index cell) { return scramble(cell) % 10 < 3; }

static std::array<std::optional<Index>, 4> dry_neighbours(Index cell, const auto& is_wet) {
  std::array<std::optional<Index>, 4> found;
  const Index y = cell / kSide, x = cell % kSide;
  const auto look = [&](int k, bool is_inside, Index next) {
    if (is_inside && !is_wall(next) && !is_wet(next)) found[k] = next;
  };
  look(0, y > 0, cell - kSide), look(1, y < kSide - 1, cell + kSide);
  look(2, x > 0, cell - 1), look(3, x < kSide - 1, cell + 1);
  return found;
}

// `wave(number, front)` gives the next front, with repeats.
static void flood(const auto& wave) {
  std::vector<Index> front;
  for (Index k = 0; k < kSprings; ++k) {  // On squares of one colour, so no two of a front touch.
    const Index y = Index(scramble(2 * k) % (kSide / 2)), x = Index(scramble(~k) % (kSide / 2));
    front.push_back(2 * y * kSide + 2 * x);
  }
  for (int number = 1; !front.empty(); ++number) {
    std::ranges::sort(front);
    front.erase(std::unique(front.begin(), front.end()), front.end());
    front = wave(number, front);
  }
}

int main() {
  const auto wet = fresh<int>("flood_front/wet", Domain{kSide, kSide});
  const double cluster = seconds([&] {
    tarn::step([&] {
      flood([&](int number, const std::vector<Index>& front) {
        const auto body = [=](Index k, const std::vector<Index>& cells) {
          const auto next = dry_neighbours(
              cells[k], [&](Index cell) { return wet(cell / kSide, cell % kSide) != 0; });
          wet(cells[k] / kSide, cells[k] % kSide) = number;
          return next;
        };
        return tarn::collect(Domain{std::ssize(front)}, body, front);
      });
    });
  });

  std::vector<int> wanted(kSide * kSide);
  const double one_core = seconds([&] {
    flood([&](int number, const std::vector<Index>& front) {
      std::vector<Index> next;
      for (const Index cell : front) {
        for (const auto dry : dry_neighbours(cell, [&](Index at) { return wanted[at] != 0; }))
          if (dry) next.push_back(*dry);
        wanted[cell] = number;
      }
      return next;
    });
  });

  const bool right = wet.get() == wanted;
  tarn::remove("flood_front/wet");
  return verdict("flood_front", cluster, one_core, right ? 0 : 1);
}
