// Reductions whose terms one iteration goes through, in order. That is also NumPy's order along any
// axis but the last, so its sums have the same bits.
#include <algorithm>
#include <cmath>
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

// Moves the reduced axes on to the next term.
void advance(const Node& node, Lanes& at, int by) {
  const Shape& extents = node.inputs.front()->extents;
  for (int a = static_cast<int>(extents.size()) - 1; a >= node.rank(); --a) {
    if ((at.axes[a].first += std::exchange(by, 1)) < extents[a]) return;
    at.axes[a].first = 0;
  }
}

// Calls `take(lane, term, value)` for all the terms, with each lane's in order. It goes through the
// terms once for the whole tile, so the blocks that they lie in need not all fit in memory.
template <class Take>
void for_each_term(const Node& node, const Lanes& lanes, Take take) {
  const Node& input = *node.inputs.front();
  const Index terms = node.terms();
  const int last = input.rank() - 1;
  const int size = lanes.size();
  with_space(lanes, [&, take](double* __restrict values) {
    Lanes at{lanes.count, lanes.rows};
    if (size >= kFewLanes || lanes.rows > 1 || last < node.rank() || input.extents[last] <= size) {
      std::copy_n(lanes.axes.begin(), node.rank(), at.axes.begin());
      for (Index term = 0; term < terms; ++term, advance(node, at, 1)) {
        evaluate(input, at, values);
        for (int lane = 0, end = size; lane < end; ++lane) take(lane, term, values[lane]);
      }
      return;
    }
    at.axes[last].step = 1;
    for (int lane = 0; lane < size; ++lane) {
      for (int a = 0; a < node.rank(); ++a) at.axes[a].first = lanes.axes[a].at(lane);
      for (Index term = 0; term < terms; term += at.count, advance(node, at, at.count)) {
        at.count = static_cast<int>(
            std::min<Index>(kMostLanes, input.extents[last] - at.axes[last].first));
        evaluate(input, at, values);
        for (int n = 0; n < at.count; ++n) take(lane, term + n, values[n]);
      }
    }
  });
}

// Adds up `term(lane, value)`, and counts the terms.
template <class Term>
[[gnu::noinline]] void add_up(const Node& node, const Lanes& lanes, double* __restrict sums,
                              double* __restrict counts, Term term) {
  std::fill_n(sums, lanes.size(), 0);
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
  add_up(node, lanes, out, counts, [](int /*lane*/, double value) { return value; });
  if (node.folding.fold == Fold::kSum) return;
  for (int lane = 0; lane < lanes.size(); ++lane) out[lane] /= counts[lane];
  if (node.folding.fold == Fold::kMean) return;
  with_space(lanes, [&](double* squares) {
    add_up(node, lanes, squares, counts,
           [out](int lane, double value) { return (value - out[lane]) * (value - out[lane]); });
    for (int lane = 0; lane < lanes.size(); ++lane) {
      const double freedom = std::max(counts[lane] - node.folding.parameter, 0.0);
      out[lane] = freedom == 0 && node.folding.skips_nan ? kNan : squares[lane] / freedom;
    }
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
  if (low + 1 == line.end()) return *low;
  return interpolate(*low, *std::min_element(low + 1, line.end()), place - std::floor(place));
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

}  // namespace

void evaluate_reduction(const Node& node, const Lanes& lanes, double* out) {
  switch (node.folding.fold) {
    case Fold::kSum:
    case Fold::kMean:
    case Fold::kVariance:
      with_space(lanes, [&](double* counts) { moment(node, lanes, out, counts); });
      break;
    case Fold::kProduct:
      product(node, lanes, out);
      break;
    case Fold::kQuantile:
      if (lanes.rows > 1) return evaluate_by_rows(node, lanes, out);
      quantile(node, lanes, out);
      break;
    default:
      with_space(lanes, [&](double* places) { extreme(node, lanes, out, places); });
  }
  convert(node.type, {out, out + lanes.size()});
}

}  // namespace tarn::dynamic
