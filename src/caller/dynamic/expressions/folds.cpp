// Reductions whose terms one iteration goes through. Sums are made in NumPy's order, so they have
// its bits: pairwise along an array's rows, and otherwise one term after another.
#include <algorithm>
#include <cmath>
#include <cstdlib>
#include <limits>

#include "caller/dynamic/expressions/evaluate.hpp"
#include "caller/dynamic/expressions/operations.hpp"
#include "tarn/error.hpp"

namespace tarn::dynamic {
namespace {

constexpr double kNan = std::numeric_limits<double>::quiet_NaN();
constexpr Index kMostHeldTerms = Index{1} << 17;
// With fewer results than this, the lanes go along the terms instead.
constexpr int kFewLanes = 8;
constexpr Index kPartialSums = 8;
constexpr Index kLongestUnpaired = 128;

// Moves the reduced axes on to the next term.
void advance(const Node& node, Lanes& at, Index by) {
  const Shape& extents = node.inputs.front()->extents;
  for (int a = static_cast<int>(extents.size()) - 1; a >= node.rank(); --a) {
    if ((at.axes[a].first += std::exchange(by, 1)) < extents[a]) return;
    at.axes[a].first = 0;
  }
}

bool is_along_rows(const Node& node) { return node.rows.terms > 1 && node.terms() >= kPartialSums; }

// Calls `take(lane, term, value)` for `count` terms from `first`, a stretch of one lane's at a
// time. Every lane has its turn before the next stretch, so the blocks that the terms lie in need
// not all fit in memory.
template <class Take>
[[gnu::noinline]] void by_stretches(const Node& node, const Lanes& lanes, Index first, Index count,
                                    Take take) {
  const Node& input = *node.inputs.front();
  const int last = input.rank() - 1;
  std::array<double, kMostLanes> values;
  Lanes at;
  for (Index a = last, rest = first; a >= node.rank() && rest > 0; rest /= input.extents[a--])
    at.axes[a].first = rest % input.extents[a];
  at.axes[last].step = 1;
  for (Index term = first; term < first + count; term += at.count, advance(node, at, at.count)) {
    const Index place = at.axes[last].first;
    at.count = static_cast<int>(std::min(
        {kMostLanes - place % kMostLanes, input.extents[last] - place, first + count - term}));
    for (int lane = 0; lane < lanes.size(); ++lane) {
      const auto [row, column] = std::div(lane, lanes.count);
      for (int a = 0; a < node.rank(); ++a)
        at.axes[a].first = lanes.axes[a].at(column) + lanes.axes[a].down * row;
      evaluate(input, at, values.data());
      for (int n = 0; n < at.count; ++n) take(lane, term + n, values[n]);
    }
  }
}

// The same for all the terms, one at a time. A single row of lanes gets several at once, as the
// rows of a tile.
template <class Take>
[[gnu::noinline]] void term_by_term(const Node& node, const Lanes& lanes, Take take) {
  const Node& input = *node.inputs.front();
  const Index terms = node.terms();
  const int last = input.rank() - 1;
  const int size = lanes.size();
  const Index most = lanes.rows == 1 && last >= node.rank() ? kMostInTile / size : 1;
  Lanes at{lanes.count, lanes.rows};
  std::copy_n(lanes.axes.begin(), node.rank(), at.axes.begin());
  with_space(size * std::min(most, terms), [&, take](double* __restrict values) {
    for (Index term = 0, some = 1; term < terms; term += some, advance(node, at, some)) {
      if (most > 1) {
        some = std::min(most, input.extents[last] - at.axes[last].first);
        at.rows = static_cast<int>(some);
        at.axes[last].down = some > 1 ? 1 : 0;
      }
      evaluate(input, at, values);
      for (Index k = 0; k < some; ++k)
        for (int lane = 0, end = size; lane < end; ++lane)
          take(lane, term + k, values[k * end + lane]);
    }
  });
}

// Takes each lane's terms in order.
template <class Take>
void for_each_term(const Node& node, const Lanes& lanes, Take take) {
  const Node& input = *node.inputs.front();
  const bool has_few_lanes =
      lanes.size() < kFewLanes && input.rank() > node.rank() && input.extents.back() > lanes.size();
  is_along_rows(node) || has_few_lanes ? by_stretches(node, lanes, 0, node.terms(), take)
                                       : term_by_term(node, lanes, take);
}

// Sums `term(lane, value)` over `count` terms from `first`.
template <class Term>
void add_pairwise(const Node& node, const Lanes& lanes, Index first, Index count, double* sums,
                  Term term) {
  const int size = lanes.size();
  if (count > kLongestUnpaired) {
    const Index half = count / 2 / kPartialSums * kPartialSums;
    add_pairwise(node, lanes, first, half, sums, term);
    return with_space(size, [&](double* others) {
      add_pairwise(node, lanes, first + half, count - half, others, term);
      std::transform(sums, sums + size, others, sums, std::plus());
    });
  }
  const Index whole = count / kPartialSums * kPartialSums;
  with_space<kPartialSums>(size, [&](double* partial) {
    std::fill_n(partial, size * kPartialSums, 0);
    by_stretches(node, lanes, first, whole, [=](int lane, Index place, double value) {
      partial[lane * kPartialSums + static_cast<std::size_t>(place - first) % kPartialSums] +=
          term(lane, value);
    });
    for (int lane = 0; lane < size; ++lane) {
      const double* p = partial + lane * kPartialSums;
      sums[lane] = ((p[0] + p[1]) + (p[2] + p[3])) + ((p[4] + p[5]) + (p[6] + p[7]));
    }
  });
  by_stretches(node, lanes, first + whole, count - whole,
               [=](int lane, Index /*term*/, double value) { sums[lane] += term(lane, value); });
}

// Adds up `term(lane, value)`, and counts the terms.
template <class Term>
[[gnu::noinline]] void add_up(const Node& node, const Rows& rows, const Lanes& lanes,
                              double* __restrict sums, double* __restrict counts, Term term) {
  std::fill_n(sums, lanes.size(), 0);
  if (rows.terms > 1 && node.terms() > std::min(rows.terms, kPartialSums - 1)) {
    std::fill_n(counts, lanes.size(), static_cast<double>(node.terms()));
    const auto counted = [=, skips_nan = node.folding.skips_nan](int lane, double value) {
      if (!skips_nan || !std::isnan(value)) return term(lane, value);
      --counts[lane];
      return 0.0;
    };
    return with_space(lanes.size(), [&](double* row) {
      for (Index first = 0, count = 0; first < node.terms(); first += count) {
        count = std::min(rows.piece, rows.terms - first % rows.terms);
        add_pairwise(node, lanes, first, count, row, counted);
        std::transform(sums, sums + lanes.size(), row, sums, std::plus());
      }
    });
  }
  if (!node.folding.skips_nan) {
    std::fill_n(counts, lanes.size(), static_cast<double>(node.terms()));
    return for_each_term(node, lanes, [=](int lane, Index /*term*/, double value) {
      sums[lane] += term(lane, value);
    });
  }
  std::fill_n(counts, lanes.size(), 0);
  for_each_term(node, lanes, [=](int lane, Index /*term*/, double value) {
    const double added = term(lane, value);
    sums[lane] += std::isnan(value) ? 0.0 : added;
    counts[lane] += std::isnan(value) ? 0.0 : 1.0;
  });
}

[[gnu::noinline]] void moment(const Node& node, const Lanes& lanes, double* out, double* counts) {
  add_up(node, node.rows, lanes, out, counts, [](int /*lane*/, double value) { return value; });
  if (node.folding.fold == Fold::kSum) return;
  for (int lane = 0; lane < lanes.size(); ++lane) out[lane] /= counts[lane];
  if (node.folding.fold == Fold::kMean) return;
  with_space(lanes.size(), [&](double* squares) {
    add_up(node, node.dense_rows, lanes, squares, counts,
           [out](int lane, double value) { return (value - out[lane]) * (value - out[lane]); });
    for (int lane = 0; lane < lanes.size(); ++lane) {
      const double freedom = std::max(counts[lane] - node.folding.parameter, 0.0);
      out[lane] = freedom == 0 && node.folding.skips_nan ? kNan : squares[lane] / freedom;
    }
  });
}

[[gnu::noinline]] void add_as_einsum(const Node& node, const Lanes& lanes, double* out) {
  const Adding adding = node.folding.adding;
  if (adding == Adding::kInTurn) {
    std::fill_n(out, lanes.size(), 0);
    return for_each_term(node, lanes,
                         [=](int lane, Index /*term*/, double value) { out[lane] += value; });
  }
  constexpr Index kSpace = kPartialSums + 2;
  const Index whole = node.terms() / kPartialSums * kPartialSums;
  with_space<kSpace>(lanes.size(), [&](double* space) {
    std::fill_n(space, lanes.size() * kSpace, 0);
    for_each_term(node, lanes, [=](int lane, Index term, double value) {
      double* held = space + lane * kSpace;
      double* sums = held + kPartialSums;
      if (term >= whole) {
        sums[term % 2] += value;
        return;
      }
      held[term % kPartialSums] = value;
      if ((term + 1) % kPartialSums != 0) return;
      for (int half = 0; half < 2; ++half) {
        const double* p = held + half;
        sums[half] = adding == Adding::kPairedTerms ? ((p[0] + p[2]) + (p[4] + p[6])) + sums[half]
                                                    : p[0] + (p[2] + (p[4] + (p[6] + sums[half])));
      }
    });
    for (int lane = 0; lane < lanes.size(); ++lane)
      out[lane] = space[lane * kSpace + kPartialSums] + space[lane * kSpace + kPartialSums + 1];
  });
}

[[gnu::noinline]] void product(const Node& node, const Lanes& lanes, double* out) {
  std::fill_n(out, lanes.size(), 1);
  for_each_term(node, lanes, [&](int lane, Index /*term*/, double value) {
    if (!node.folding.skips_nan || !std::isnan(value)) out[lane] *= value;
  });
}

[[gnu::noinline]] void extreme(const Node& node, const Lanes& lanes, double* out, double* places) {
  const Fold fold = node.folding.fold;
  const double sign = fold == Fold::kMin || fold == Fold::kArgMin ? 1 : -1;
  const bool skips_nan = node.folding.skips_nan;
  std::fill_n(places, lanes.size(), 0);
  std::fill_n(out, lanes.size(), kNan);
  for_each_term(node, lanes, [&](int lane, Index term, double value) {
    const double best = out[lane];
    const bool wins = std::isnan(best)
                          ? term == 0 || (skips_nan && !std::isnan(value))
                          : sign * value < sign * best || (!skips_nan && std::isnan(value));
    if (!wins) return;
    out[lane] = value;
    places[lane] = static_cast<double>(term);
  });
  if (fold == Fold::kMin || fold == Fold::kMax) return;
  if (skips_nan && std::any_of(out, out + lanes.size(), [](double v) { return std::isnan(v); }))
    throw Error("there is no place of the least or greatest value where all are NaN");
  std::copy_n(places, lanes.size(), out);
}

double quantile_of(std::span<double> line, const Folding& folding) {
  const auto end = std::remove_if(line.begin(), line.end(), [](double v) { return std::isnan(v); });
  if (end == line.begin() || (end != line.end() && !folding.skips_nan)) return kNan;
  line = {line.begin(), end};
  const double place =
      quantile_place(static_cast<double>(line.size()), folding.parameter, folding.between);
  const auto low = line.begin() + static_cast<Index>(place);
  std::ranges::nth_element(line, low);
  if (picks_a_value(folding.between)) return *low;
  const double high = low + 1 == line.end() ? *low : *std::min_element(low + 1, line.end());
  const auto mix = folding.between == Between::kMedian ? median_between : interpolate;
  return mix(*low, high, place - std::floor(place));
}

[[gnu::noinline]] void quantile(const Node& node, const Lanes& lanes, double* out) {
  // This brings the blocks, so that the many iterations that wait for them hold no memory.
  for_each_term(node, lanes.some(0, 1), [](int /*lane*/, Index /*term*/, double /*value*/) {});
  const Index terms = node.terms();
  const auto most =
      static_cast<int>(std::clamp<Index>(kMostHeldTerms / (terms + 1), 1, lanes.count));
  std::vector<double> lines(most * terms);
  for (int first = 0; first < lanes.count; first += most) {
    const Lanes some = lanes.some(first, std::min(most, lanes.count - first));
    for_each_term(node, some,
                  [&](int lane, Index term, double value) { lines[lane * terms + term] = value; });
    for (int lane = 0; lane < some.count; ++lane)
      out[first + lane] = quantile_of(std::span(lines).subspan(lane * terms, terms), node.folding);
  }
}

// As many parts as one iteration adds can neither overflow below this, nor cancel kOverflowed.
constexpr double kLargestPart = 0x1p1000;

[[gnu::noinline]] void mark_overflows(const Node& node, const Lanes& lanes, double* sums) {
  const auto is_small = [](double sum) { return std::abs(sum) < kLargestPart; };
  if (std::all_of(sums, sums + lanes.size(), is_small)) return;
  with_space(lanes.size(), [&](double* marks) {
    std::fill_n(marks, lanes.size(), kOverflowed);
    for_each_term(node, lanes, [&](int lane, Index /*term*/, double value) {
      if (std::isinf(value) || (std::isnan(value) && !node.folding.skips_nan))
        marks[lane] = marks[lane] == kOverflowed ? value : marks[lane] + value;
    });
    for (int lane = 0; lane < lanes.size(); ++lane)
      if (!is_small(sums[lane])) sums[lane] = marks[lane];
  });
}

void fold(const Node& node, const Lanes& lanes, double* out) {
  if (node.folding.adding != Adding::kAsSum) return add_as_einsum(node, lanes, out);
  switch (node.folding.fold) {
    case Fold::kSum:
    case Fold::kMean:
    case Fold::kVariance:
      with_space(lanes.size(), [&](double* counts) { moment(node, lanes, out, counts); });
      break;
    case Fold::kProduct:
      product(node, lanes, out);
      break;
    case Fold::kQuantile:
      if (lanes.rows > 1) return evaluate_by_rows(node, lanes, out);
      quantile(node, lanes, out);
      break;
    default:
      with_space(lanes.size(), [&](double* places) { extreme(node, lanes, out, places); });
  }
}

[[gnu::noinline]] void from_parts(const Node& node, const Lanes& lanes, double* out) {
  evaluate(*node.inputs.back(), lanes, out);
  for (int lane = 0; lane < lanes.size(); ++lane) {
    if (out[lane] != kOverflowed) continue;
    const auto [row, column] = std::div(lane, lanes.count);
    fold(node, lanes.some_rows(row, 1).some(column, 1), out + lane);
  }
}

}  // namespace

void evaluate_reduction(const Node& node, const Lanes& lanes, double* out) {
  node.has_parts() ? from_parts(node, lanes, out) : fold(node, lanes, out);
  if (node.folding.is_part) mark_overflows(node, lanes, out);
  convert(node.type, {out, out + lanes.size()});
}

}  // namespace tarn::dynamic
