// Ten steps of diffusion on an unstructured mesh of (cell, level), with a body for each cell. Each
// has six neighbours, and the cells are in Morton order.
// usage: mesh_columns forall|lines
#include "common.hpp"

constexpr Index kSide = sized(128, 512), kCells = kSide * kSide, kLevels = 64;

Index morton(Index y, Index x) {
  Index k = 0;
  for (int bit = 0; bit < 9; ++bit)
    k |= (x >> bit & 1) << 2 * bit | (y >> bit & 1) << (2 * bit + 1);
  return k;
}

int main(int, char** words) {
  const bool by_lines = words[1] == std::string("lines");
  std::vector<int> table(kCells * 6);
  const int dy[] = {0, 0, 1, -1, 1, -1}, dx[] = {1, -1, 0, 0, 1, -1};
  for (Index y = 0; y < kSide; ++y)
    for (Index x = 0; x < kSide; ++x)
      for (int e = 0; e < 6; ++e)
        table[morton(y, x) * 6 + e] =
            morton((y + dy[e] + kSide) % kSide, (x + dx[e] + kSide) % kSide);
  // As the manual advises for lines, each block then has whole columns.
  const Domain all{kCells, kLevels};
  const auto q = fresh<double>(
      "mesh_columns/q", by_lines ? all.distributed(tarn::Distribution::block, {0, kLevels}) : all);
  const auto next = fresh<int>("mesh_columns/next", Domain{kCells, 6});
  next.put(table);
  tarn::forall(q.domain(), [=](Index c, Index k) { q(c, k) = uniform(c * kLevels + k); });
  std::vector<double> plain = q.get(), after(plain.size());

  const auto by_line = [=](Index c, std::span<const int> near, std::span<double> own) {
    std::array<double, kLevels> sum{}, column;
    for (const Index other : near) {
      q.get({{other, 0}, {1, kLevels}}, column);
      for (Index k = 0; k < kLevels; ++k) sum[k] += column[k];
    }
    for (Index k = 0; k < kLevels; ++k) own[k] = 0.4 * own[k] + 0.1 * sum[k];
  };
  const auto by_element = [=](Index c) {
    Index near[6];
    for (int e = 0; e < 6; ++e) near[e] = next(c, e);
    for (Index k = 0; k < kLevels; ++k) {
      double sum = 0;
      for (int e = 0; e < 6; ++e) sum += q(near[e], k);
      q(c, k) = 0.4 * q(c, k) + 0.1 * sum;
    }
  };
  const double cluster = seconds([&] {
    tarn::step([&] {
      for (int n = 0; n < 10; ++n)
        by_lines ? tarn::for_lines(tarn::axis(1), tarn::in(next), tarn::inout(q), by_line)
                 : tarn::forall(Domain{kCells}, by_element);
    });
  });
  const double one_core = seconds([&] {
    for (int n = 0; n < 10; ++n, plain.swap(after))
      for (Index c = 0; c < kCells; ++c)
        for (Index k = 0; k < kLevels; ++k) {
          double sum = 0;
          for (int e = 0; e < 6; ++e) sum += plain[table[c * 6 + e] * kLevels + k];
          after[c * kLevels + k] = 0.4 * plain[c * kLevels + k] + 0.1 * sum;
        }
  });
  const long wrong = mismatches(q.get(), plain);
  for (const char* name : {"mesh_columns/q", "mesh_columns/next"}) tarn::remove_now(name);
  return verdict("mesh_columns", cluster, one_core, wrong);
}
