// Loops whose results are laid out unlike their inputs. The limit of each is a plain local loop
// plus the time for the bytes that must move.
#include <cmath>
#include <limits>

#include "cases.hpp"
#include "limits.hpp"

namespace kernels {
namespace {

// Multiples of a power of two, so that plain sums are exact too and can be compared bit for bit.
double sample(Index position) { return static_cast<double>(scrambled(position) >> 40) / 1024; }

double sample_or_nan(Index position) {
  return scrambled(position) % 8 == 0 ? std::numeric_limits<double>::quiet_NaN() : sample(position);
}

double moving(Index doubles) {
  return static_cast<double>(doubles * sizeof(double)) / network_bytes_per_second();
}

// The means along the middle axis of an `outer` x `length` x `inner` array.
void skip_nan_by_hand(const double* values, Index outer, Index length, Index inner,
                      double* __restrict means, double* __restrict counts) {
  for (Index o = 0; o < outer; ++o, means += inner) {
    std::fill_n(means, inner, 0);
    std::fill_n(counts, inner, 0);
    const auto add = [&](Index into, double value) {
      means[into] += std::isnan(value) ? 0 : value;
      counts[into] += std::isnan(value) ? 0 : 1;
    };
    if (inner == 1) {
      for (Index k = 0; k < length; ++k) add(0, *values++);
    } else {
      for (Index k = 0; k < length; ++k)
        for (Index i = 0; i < inner; ++i) add(i, *values++);
    }
    for (Index i = 0; i < inner; ++i) means[i] /= counts[i];
  }
}

// The mean over the axes from kFirst to kLast of a cube.
template <int kFirst, int kLast = kFirst>
Figure axis_mean(Size size) {
  const auto cube = size == Size::kSmall ? Domain{96, 90, 180} : Domain{368, 360, 720};
  Index outer = 1, length = 1, inner = 1;
  tarn::Point<2 - kLast + kFirst> kept{};
  for (int a = 0, k = 0; a < 3; ++a) {
    (a < kFirst ? outer : a > kLast ? inner : length) *= cube.extent(a);
    if (a < kFirst || a > kLast) kept[k++] = cube.extent(a);
  }
  const auto a = fresh<double>("u", cube);
  const auto means = fresh<double>("v", Domain<2 - kLast + kFirst>(kept));
  const auto average = [&] {
    const auto element = [=](Index t, Index y, Index x) { return a(t, y, x); };
    if constexpr (kFirst == kLast) {
      tarn::reduce(cube, tarn::along(means, kFirst), tarn::nanmean, element);
    } else {
      tarn::reduce(cube, tarn::along(means, kFirst, kLast), tarn::nanmean, element);
    }
  };
  Figure figure;
  std::vector<double> got;
  unsaved([&] {
    tarn::forall(cube, [=](Index t, Index y, Index x) {
      a(t, y, x) = sample_or_nan((t * cube.extent(1) + y) * cube.extent(2) + x);
    });
    figure.tarn = rate(cube.size(), best_seconds_for(average));
    got = means.get();
  });
  for (Index k = 0; k < std::ssize(got); k += 1 + std::ssize(got) / 50) {
    std::vector<double> line(length);
    for (Index j = 0; j < length; ++j)
      line[j] = sample_or_nan((k / inner * length + j) * inner + k % inner);
    double mean = 0, count = 0;
    skip_nan_by_hand(line.data(), 1, length, 1, &mean, &count);
    require(got[k] == mean, "mean");
  }

  Index& divided = outer > 1 ? outer : inner;
  divided = (divided + nodes() - 1) / nodes();
  const Index share = outer * length * inner;
  const auto values = shares_of<double>(share, [](int, Index k) { return sample_or_nan(k); });
  auto results = shares_of<double>((outer + 1) * inner, [](int, Index) { return 0; });
  const double seconds = by_hand([&](int core) {
    double* mine = results[core].data();
    skip_nan_by_hand(values[core].data(), outer, length, inner, mine + inner, mine);
  });
  figure.limit = rate(share * nodes(), seconds + moving(2 * std::ssize(got)));
  return figure;
}

Figure transpose(Size size) {
  const Index side = size == Size::kSmall ? 1000 : 8000;
  const auto a = fresh<double>("u", Domain{side, side}), b = fresh<double>("v", a.domain());
  Figure figure;
  unsaved([&] {
    tarn::forall(a.domain(), [=](Index y, Index x) { a(y, x) = sample(y * side + x); });
    figure.tarn = rate(side * side, best_seconds_for([&] {
                         tarn::forall(b.domain(), [=](Index y, Index x) { b(y, x) = a(x, y); });
                       }));
    const auto differs = [=](Index y, Index x) -> int { return b(y, x) != sample(x * side + y); };
    require(tarn::reduce(b.domain(), tarn::max, differs) == 0, "element");
  });

  const auto part = static_cast<Index>(static_cast<double>(side) / std::sqrt(nodes()));
  const auto from = shares_of<double>(part * part, [](int, Index k) { return sample(k); });
  auto to = from;
  const double seconds = by_hand([&](int core) {
    for (Index y = 0; y < part; ++y)
      for (Index x = 0; x < part; ++x) to[core][y * part + x] = from[core][x * part + y];
  });
  // The shares on the diagonal stay where they are.
  figure.limit = rate(side * side, seconds + moving(side * (side - part)));
  return figure;
}

// Sums doubles by key. A quarter of the rows go to the first 256 of 65,536 keys.
Figure group_by(Size size) {
  constexpr Index kKeys = 1 << 16;
  const Index share = size == Size::kSmall ? 1 << 16 : 1 << 22;
  const auto key_of = [](Index row) {
    const Word draw = scrambled(~row) >> 48;
    return static_cast<std::int32_t>(draw * draw * draw * draw >> 48);
  };
  const auto all_keys =
      shares_of<std::int32_t>(share, [&](int core, Index k) { return key_of(core * share + k); });
  const auto all_values =
      shares_of<double>(share, [&](int core, Index k) { return sample(core * share + k); });
  auto sums = shares_of<double>(kKeys, [](int, Index) { return 0; });
  const double seconds = by_hand([&](int core) {
    std::ranges::fill(sums[core], 0);
    for (Index k = 0; k < share; ++k) sums[core][all_keys[core][k]] += all_values[core][k];
  });
  for (int core = 1; core < nodes(); ++core)
    std::ranges::transform(sums[0], sums[core], sums[0].begin(), std::plus<>());

  const Domain rows{share * nodes()};
  Figure figure{.limit = rate(rows.size(), seconds + moving(kKeys * (nodes() - 1)))};
  const auto keys = fresh<std::int32_t>("u", rows);
  const auto values = fresh<double>("v", rows), totals = fresh<double>("w", Domain{kKeys});
  unsaved([&] {
    tarn::forall(rows, [=](Index k) {
      keys(k) = key_of(k);
      values(k) = sample(k);
    });
    const auto add = [&] { tarn::forall(rows, [=](Index k) { totals(keys(k)) += values(k); }); };
    add();
    require(totals.get() == sums[0], "total");
    figure.tarn = rate(rows.size(), best_seconds_for(add));
  });
  return figure;
}

}  // namespace

std::vector<Case> reshaping_cases() {
  return {{"axis0", "M/s", "3x", axis_mean<0>},  {"axis1", "M/s", "3x", axis_mean<1>},
          {"axis2", "M/s", "3x", axis_mean<2>},  {"axes12", "M/s", "3x", axis_mean<1, 2>},
          {"transpose", "M/s", "3x", transpose}, {"groupby", "M/s", "3x", group_by}};
}

}  // namespace kernels
