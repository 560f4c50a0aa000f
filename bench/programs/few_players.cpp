// Lets 29 players each make a series of `on` calls that survey a square of a board, which changes
// between rounds. Each call waits for the one before, so there is little to batch or to overlap.
#include "common.hpp"

constexpr Index kSide = sized(1'581, 5'000), kReach = 90, kPlayers = 29, kMoves = sized(50, 500),
                kRounds = 7;

static Index pick(Index k) { return Index(scramble(k) % (kSide - kReach)); }

static Index survey(const auto& board, Index r, Index c) {
  Index total = 0;
  for (Index j = r; j < r + kReach; ++j)
    for (Index i = c; i < c + kReach; ++i) total = total * 3 % 1'000'003 + board(j, i);
  return total;
}

int main() {
  for (const char* name : {"few_players/board", "few_players/score"}) tarn::remove(name);
  const auto board = tarn::create<int>("few_players/board", Domain{kSide, kSide});
  const auto score = tarn::create<Index>(
      "few_players/score", Domain{kPlayers}.distributed(tarn::Distribution::block, {1}));
  tarn::forall(board.domain(),
               [=](Index r, Index c) { board(r, c) = int(scramble(r * kSide + c) % 999); });
  std::vector<int> plain = board.get();
  std::vector<Index> wanted(kPlayers);

  const double cluster = seconds([&] {
    tarn::step([&] {
      for (int round = 0; round < kRounds; ++round) {
        tarn::forall(score.domain(), [=](Index player) {
          Index total = score(player);
          for (Index move = 0; move < kMoves; ++move) {
            const Index r = pick(total + player), c = pick(total - move);
            total += tarn::on(board(r, c), [=] { return survey(board, r, c); });
          }
          score(player) = total;
        });
        tarn::forall(board.domain(), [=](Index r, Index c) { board(r, c) = board(r, c) ^ round; });
      }
    });
  });

  const double one_core = seconds([&] {
    const auto cell = [&](Index r, Index c) { return plain[r * kSide + c]; };
    for (int round = 0; round < kRounds; ++round) {
      for (Index player = 0; player < kPlayers; ++player)
        for (Index move = 0, &total = wanted[player]; move < kMoves; ++move)
          total += survey(cell, pick(total + player), pick(total - move));
      for (int& value : plain) value ^= round;
    }
  });

  const bool right = score.get() == wanted;
  for (const char* name : {"few_players/board", "few_players/score"}) tarn::remove(name);
  return verdict("few_players", cluster, one_core, right ? 0 : 1);
}
