// Relaxes the height of a water table between fixed edges, on the red and the black squares in
// turn. Every tenth round it records the largest change that another would make.
#include "common.hpp"

constexpr Index kSide = sized(200, 640);
constexpr int kRounds = 600;

static double change_at(Index y, Index x, const auto& height) {
  return (height(y - 1, x) + height(y + 1, x) + height(y, x - 1) + height(y, x + 1) + 1e-4) / 4 -
         height(y, x);
}
static bool is_inner(Index y, Index x) { return y > 0 && y < kSide - 1 && x > 0 && x < kSide - 1; }

int main() {
  const Domain grid{kSide, kSide};
  const auto height = fresh<double>("red_black/height", grid);
  const auto changes = fresh<double>("red_black/changes", Domain{kRounds / 10});
  const auto read = [=](Index y, Index x) -> double { return height(y, x); };
  const double cluster = seconds([&] {
    tarn::step([&] {
      for (int round = 0; round < kRounds; ++round) {
        for (const int colour : {0, 1})
          tarn::forall(grid, [=](Index y, Index x) {
            if (is_inner(y, x) && (y + x) % 2 == colour)
              height(y, x) = height(y, x) + 1.9 * change_at(y, x, read);
          });
        if (round % 10 == 0)
          changes(round / 10) = tarn::reduce(grid, tarn::max, [=](Index y, Index x) {
            return is_inner(y, x) ? std::abs(change_at(y, x, read)) : 0;
          });
      }
    });
  });

  std::vector<double> plain(kSide * kSide), plain_changes(kRounds / 10);
  const auto plain_read = [&](Index y, Index x) { return plain[y * kSide + x]; };
  const double one_core = seconds([&] {
    for (int round = 0; round < kRounds; ++round) {
      for (const int colour : {0, 1})
        for (Index y = 1; y < kSide - 1; ++y)
          for (Index x = 2 - (y + colour) % 2; x < kSide - 1; x += 2)
            plain[y * kSide + x] += 1.9 * change_at(y, x, plain_read);
      for (Index y = 1; y < kSide - 1 && round % 10 == 0; ++y)
        for (Index x = 1; x < kSide - 1; ++x)
          plain_changes[round / 10] =
              std::max(plain_changes[round / 10], std::abs(change_at(y, x, plain_read)));
    }
  });

  const long wrong = mismatches(height.get(), plain) + mismatches(changes.get(), plain_changes);
  for (const auto& a : tarn::list("red_black/")) tarn::remove(a.name);
  return verdict("red_black", cluster, one_core, wrong);
}
