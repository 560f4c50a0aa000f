// Stirs every element of a brick with a long calculation that reads nothing else, so 8 nodes should
// give 8 times. With these extents the default layout gives some nodes far more than others.
#include "common.hpp"

int main() {
  tarn::remove("uneven_shares/brick");
  const auto brick =
      tarn::create<std::uint64_t>("uneven_shares/brick", Domain{sized(45, 450), 90, 210});
  tarn::forall(brick.domain(), [=](Index z, Index y, Index x) {
    brick(z, y, x) = scramble(z << 20 | y << 10 | x);
  });
  std::vector<std::uint64_t> wanted = brick.get();
  const auto stir = [](std::uint64_t value) {
    std::uint64_t tries = 0;
    do value = scramble(value) + ++tries;
    while (value % 16 != 0);
    return value;
  };
  constexpr int kRounds = 6;

  const double cluster = seconds([&] {
    tarn::step([&] {
      for (int round = 0; round < kRounds; ++round)
        tarn::forall(brick.domain(),
                     [=](Index z, Index y, Index x) { brick(z, y, x) = stir(brick(z, y, x)); });
    });
  });

  const double one_core = seconds([&] {
    for (int round = 0; round < kRounds; ++round)
      for (std::uint64_t& value : wanted) value = stir(value);
  });

  const bool right = brick.get() == wanted;
  tarn::remove("uneven_shares/brick");
  return verdict("uneven_shares", cluster, one_core, right ? 0 : 1);
}
