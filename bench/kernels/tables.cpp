// Loops over long lines of numbers: reductions, elementwise work, scattered reads and updates, and
// saving.
#include <cmath>
#include <numeric>

#include "cases.hpp"
#include "limits.hpp"

namespace kernels {
namespace {

using Line = tarn::Array<double, 1>;

// A power of two: 256 MiB of doubles for each of 16 nodes, or 512 KiB.
Index length(Size size) {
  const auto share = Index{1} << (size == Size::kSmall ? 16 : 25);
  return share * static_cast<Index>(std::bit_floor(static_cast<unsigned>(nodes())));
}

double entry(Index k) { return 0.001 * static_cast<double>(k); }

// A saved line of entries, which several cases read.
Line table(Size size) {
  static std::array<std::optional<Line>, 2> made;
  std::optional<Line>& line = made[size == Size::kLarge];
  if (!line) {
    line = fresh<double>("table" + std::to_string(length(size)), Domain{length(size)});
    tarn::forall(line->domain(), [a = *line](Index k) { a(k) = entry(k); });
  }
  return *line;
}

std::vector<std::vector<double>> table_shares(Size size) {
  const Index share = length(size) / nodes();
  return shares_of<double>(share, [=](int core, Index k) { return entry(core * share + k); });
}

bool is_near(double got, double expected) { return std::abs(got / expected - 1) < 1e-14; }

// By hand, the sum is rounded at every step, in as many lanes as keep the processor busy.
double plain_sum_rate(Size size) {
  const auto shares = table_shares(size);
  std::vector<double> totals(nodes());
  return rate(length(size), by_hand([&](int core) {
                std::array<double, 32> sums{};
                const std::vector<double>& values = shares[core];
                for (std::size_t k = 0; k + sums.size() <= values.size(); k += sums.size())
                  for (std::size_t lane = 0; lane < sums.size(); ++lane)
                    sums[lane] += values[k + lane];
                totals[core] = std::accumulate(sums.begin(), sums.end(), 0.0);
              }));
}

Figure exact_sum(Size size) {
  const Line a = table(size);
  const Index count = length(size);
  const double seconds = best_seconds_for([&] {
    const double total = tarn::reduce(a.domain(), tarn::sum, [=](Index k) { return a(k); });
    require(is_near(total, entry(count - 1) * static_cast<double>(count) / 2), "sum");
  });
  return {rate(count, seconds), plain_sum_rate(size)};
}

Figure statistics(Size size) {
  const Line a = table(size);
  const double last = entry(length(size) - 1);
  const double seconds = best_seconds_for([&] {
    const auto [low, high, mean] =
        tarn::reduce(a.domain(), std::tuple(tarn::nanmin, tarn::nanmax, tarn::nanmean),
                     [=](Index k) { return a(k); });
    require(low == 0 && high == last && is_near(mean, last / 2), "statistics");
  });
  return {rate(length(size), seconds), plain_sum_rate(size)};
}

Figure elementwise(Size size) {
  const Line a = table(size), b = fresh<double>("u", a.domain());
  Figure figure;
  unsaved([&] {
    const auto scale = [&] { tarn::forall(a.domain(), [=](Index k) { b(k) = 2.5 * a(k) + 1; }); };
    scale();
    figure.tarn = rate(length(size), best_seconds_for(scale));
    const auto differs = [=](Index k) -> int { return b(k) != 2.5 * entry(k) + 1; };
    require(tarn::reduce(a.domain(), tarn::max, differs) == 0, "element");
  });
  const auto from = table_shares(size);
  auto to = table_shares(size);
  figure.limit = rate(length(size), by_hand([&](int core) {
                        std::ranges::transform(from[core], to[core].begin(),
                                               [](double value) { return 2.5 * value + 1; });
                      }));
  return figure;
}

// Each iteration follows `links` dependent reads. By hand they stay within a node's share.
Figure follow(Size size, Index iterations, int links) {
  const auto chain = [=](const auto& read, Word mask, Word bits) {
    for (int link = 0; link < links; ++link)
      bits += std::bit_cast<Word>(read(static_cast<Index>(scrambled(bits) & mask)));
    return bits;
  };
  const Word mask = length(size) - 1;
  std::vector<Word> sums(nodes());
  const auto sum_on = [&](int core, const auto& read, Word within) {
    Word sum = 0;
    for (Index k = core; k < iterations; k += std::ssize(sums)) sum += chain(read, within, k);
    sums[core] = sum;
  };
  on_every_core([&](int core) { sum_on(core, entry, mask); });
  const Word expected = std::accumulate(sums.begin(), sums.end(), Word{0});

  const auto read = [a = table(size)](Index k) -> double { return a(k); };
  const double seconds = best_seconds_for([&] {
    const auto body = [=](Index k) { return chain(read, mask, k); };
    require(tarn::reduce(Domain{iterations}, tarn::sum, body) == expected, "sum");
  });
  const auto shares = table_shares(size);
  const double local_seconds = by_hand([&](int core) {
    const double* values = shares[core].data();
    sum_on(
        core, [=](Index k) { return values[k]; }, std::bit_floor(shares[core].size()) - 1);
  });
  return {rate(iterations * links, seconds), rate(iterations * links, local_seconds)};
}

Figure gather(Size size) { return follow(size, size == Size::kSmall ? 1 << 21 : 1 << 27, 1); }
Figure chains(Size size) { return follow(size, size == Size::kSmall ? 1 << 16 : 1 << 20, 32); }

// Its time includes the save.
Figure scatter(Size size) {
  const Index bins = size == Size::kSmall ? 1 << 18 : 1 << 26;
  const Index updates = 16 * bins;
  const auto bin_of = [=](Index k) { return static_cast<Index>(scrambled(k) & (bins - 1)); };
  const auto counts = fresh<Index>("u", Domain{bins});
  const double seconds =
      seconds_for([&] { tarn::forall(Domain{updates}, [=](Index k) { counts(bin_of(k)) += 1; }); });
  const auto weighted = [=](Index bin) { return scrambled(bin) * counts(bin); };
  const auto weight = [=](Index k) { return scrambled(bin_of(k)); };
  require(tarn::reduce(counts.domain(), tarn::sum, weighted) ==
              tarn::reduce(Domain{updates}, tarn::sum, weight),
          "count");

  const auto share = static_cast<Index>(std::bit_floor(static_cast<Word>(bins / nodes())));
  auto shares = shares_of<Index>(share, [](int, Index) { return 0; });
  const double local_seconds = by_hand([&](int core) {
    Index* mine = shares[core].data();
    for (Index k = 0; k < 4 * share; ++k) ++mine[bin_of(k) & (share - 1)];
  });
  return {rate(updates, seconds), rate(4 * share * nodes(), local_seconds)};
}

// Random bits, which no encoding can shrink, to three replicas.
Figure saved_sweeps(Size size) {
  constexpr int kSweeps = 4;
  const auto a = fresh<Word>("u", Domain{size == Size::kSmall ? 1 << 21 : 1 << 26});
  const double limit = std::min(disk_bytes_per_second(), 1.5 * network_bytes_per_second());
  const double seconds = seconds_for([&] {
    for (int sweep = 0; sweep < kSweeps; ++sweep)
      tarn::forall(a.domain(), [=](Index k) { a(k) = scrambled(a(k) + k); });
  });
  const auto differs = [=](Index k) -> int {
    Word bits = 0;
    for (int sweep = 0; sweep < kSweeps; ++sweep) bits = scrambled(bits + k);
    return a(k) != bits;
  };
  require(tarn::reduce(a.domain(), tarn::max, differs) == 0, "element");
  const auto bytes = static_cast<double>(a.domain().size() * sizeof(Word) * 3 * kSweeps);
  tarn::remove("kernels/u");
  return {bytes / seconds / 1e9, limit / 1e9};
}

}  // namespace

std::vector<Case> table_cases() {
  return {{"saved", "GB/s", "70%", saved_sweeps}, {"scatter", "M/s", "20", scatter},
          {"sum", "M/s", "200", exact_sum},       {"stats", "M/s", "200", statistics},
          {"map", "M/s", "200", elementwise},     {"gather", "M/s", "20", gather},
          {"chains", "M/s", "5", chains}};
}

}  // namespace kernels
