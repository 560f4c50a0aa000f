#include "caller/dynamic/expressions/long_reductions.hpp"

#include <algorithm>
#include <limits>
#include <numeric>

#include "caller/dynamic/expressions/operations.hpp"

namespace tarn::dynamic {
namespace {

constexpr Index kMostQuantileTerms = Index{1} << 22;
constexpr Index kSegment = 1024;
constexpr ElementType kDouble = ElementType::float64;
constexpr double kInfinity = std::numeric_limits<double>::infinity();
constexpr double kNan = std::numeric_limits<double>::quiet_NaN();

std::vector<int> axes_from(int first, int end) {
  std::vector<int> axes(end - first);
  std::iota(axes.begin(), axes.end(), first);
  return axes;
}

template <class... Inputs>
Expression compute(std::string_view operation, const Inputs&... inputs) {
  return apply(operation, kDouble, {inputs...});
}

// Cuts `count` segments from the last axis, starting at `first`. A new first axis counts them.
Expression segments(const Expression& input, Index first, Index count, Index length) {
  Shape extents = input->extents;
  extents.back() = length;
  extents.insert(extents.begin(), count);
  std::vector<AxisMap> maps(input->rank(), {.strides = Shape(extents.size())});
  for (int a = 0; a < input->rank(); ++a) maps[a].strides[a + 1] = 1;
  maps.back().offset = first;
  maps.back().strides.front() = length;
  return view(input, extents, maps);
}

class Parts {
 public:
  Parts(const Node& node, const std::function<Expression(const Expression&)>& stored)
      : node_(node), terms_(node.inputs.front()), stored_(stored) {}

  Expression result() const {
    switch (node_.folding.fold) {
      case Fold::kMean:
        return mean(count());
      case Fold::kVariance:
        // Infinite terms give NaN. Infinity may come from the last bit of a vast mean.
        return with_inputs(node_, {terms_, compute("minimum", variance(), constant(kOverflowed))});
      case Fold::kQuantile:
        return quantile();
      case Fold::kArgMin:
      case Fold::kArgMax:
        return place_of_extreme();
      case Fold::kSum:
        return sum();
      default:
        return in_two_rounds(node_.folding);
    }
  }

 private:
  Expression constant(double value) const { return filled(node_.extents, value); }
  // Gives each term its own result's value.
  Expression spread(const Expression& results) const {
    return arranged(results, terms_->extents, axes_from(0, node_.rank()));
  }
  Expression total(const Expression& terms, Fold fold = Fold::kSum, bool skips_nan = false) const {
    const Folding folding{.fold = fold,
                          .skips_nan = skips_nan,
                          .is_before_numpy_2_3 = node_.folding.is_before_numpy_2_3};
    return reduction(terms, axes_from(node_.rank(), terms->rank()), folding, kDouble);
  }

  Expression count() const {
    if (!node_.folding.skips_nan) return constant(static_cast<double>(node_.terms()));
    return stored_(total(compute("equal", terms_, terms_)));
  }

  Expression mean(const Expression& count) const {
    return compute("divide", total(terms_, Fold::kSum, node_.folding.skips_nan), count);
  }

  Expression variance() const {
    const Expression number = count();
    Expression squares =
        compute("square", compute("subtract", terms_, spread(stored_(mean(number)))));
    if (node_.folding.skips_nan)
      squares = compute("where", compute("isnan", terms_), filled(terms_->extents, 0), squares);
    const Expression freedom = compute("subtract", number, constant(node_.folding.parameter));
    return compute("divide", total(squares),
                   compute("where", compute("greater", freedom, constant(0)), freedom,
                           constant(node_.folding.skips_nan ? kNan : 0)));
  }

  // For each result, how many terms have each digit or a lower one. See operations.cpp.
  Expression digits_up_to(const Expression& low, int shift) const {
    const Index results = count_of(node_.extents);
    Expression digits = compute(is_float() ? "digit32" : "digit64", terms_, spread(low),
                                filled(terms_->extents, shift));
    if (results > 1)
      digits = compute(
          "add", digits,
          spread(stored_(compute("multiply", positions(node_.extents), constant(kDigits)))));
    const Expression table =
        view(counts(digits, results * kDigits), {results, kDigits}, {{.strides = {kDigits, 1}}});
    Shape extents = node_.extents;
    std::vector<AxisMap> maps(2, {.strides = positions(extents)->strides});
    std::ranges::fill(maps[1].strides, 0);
    maps[0].strides.push_back(0);
    maps[1].strides.push_back(1);
    extents.push_back(kDigits);
    return view(scan(table, 1, Fold::kSum), extents, maps);
  }
  bool is_float() const { return terms_->type == ElementType::float32; }
  int first_shift() const { return (is_float() ? 32 : 64) - kDigitBits; }

  // Finds the term that has `rank` others before it, a digit in each pass, and whether the next
  // has the same bits. All quantiles share the first pass.
  std::pair<Expression, Expression> term_of_rank(Expression rank) const {
    Expression low = constant(-kInfinity);
    for (int shift = first_shift();; shift = std::max(shift - kDigitBits, 0)) {
      const Expression up_to = digits_up_to(low, shift);
      const auto are_too_few = [&](const Expression& most) {
        return compute("less_equal", up_to,
                       arranged(most, up_to->extents, axes_from(0, node_.rank())));
      };
      const Expression digit = total(are_too_few(rank));
      low = stored_(compute(is_float() ? "stepped32" : "stepped64", low, digit, constant(shift)));
      if (shift == 0)
        return {low,
                compute("equal", digit, total(are_too_few(compute("add", rank, constant(1)))))};
      rank = stored_(compute("subtract", rank,
                             total(compute("multiply", are_too_few(rank), up_to), Fold::kMax)));
    }
  }

  // The lowest position of the least or greatest term. Its fold over that one value fails if the
  // fold over all would.
  Expression place_of_extreme() const {
    const Folding& folding = node_.folding;
    const Expression best = stored_(
        total(terms_, folding.fold == Fold::kArgMin ? Fold::kMin : Fold::kMax, folding.skips_nan));
    Expression is_best = compute("equal", terms_, spread(best));
    if (!folding.skips_nan) is_best = compute("logical_or", is_best, compute("isnan", terms_));
    const Shape& all = terms_->extents;
    const Expression places = arranged(positions({all.begin() + node_.rank(), all.end()}), all,
                                       axes_from(node_.rank(), terms_->rank()));
    return compute("add",
                   total(compute("where", is_best, places, filled(all, kInfinity)), Fold::kMin),
                   reduction(best, {}, folding, kDouble));
  }

  Expression least_above(const Expression& limit) const {
    return total(compute("if_above", terms_, spread(limit)), Fold::kMin);
  }

  Expression quantile() const {
    const Folding& folding = node_.folding;
    const Expression number =
        stored_(total(digits_up_to(constant(-kInfinity), first_shift()), Fold::kMax));
    const Expression place = compute("quantile_place", number, constant(folding.parameter),
                                     constant(static_cast<int>(folding.between)));
    const Expression rank = compute("floor", place);
    const auto [low, is_repeated] = term_of_rank(rank);
    const Expression is_last = compute("equal", compute("add", rank, constant(1)), number);
    const Expression high =
        compute("where", compute("logical_or", is_repeated, is_last), low, least_above(low));
    const char* mix = folding.between == Between::kMedian ? "median_between" : "interpolate";
    const Expression fewest = constant(folding.skips_nan ? 1 : static_cast<double>(node_.terms()));
    return compute("where", compute("less", number, fewest), constant(kNan),
                   picks_a_value(folding.between)
                       ? low
                       : compute(mix, low, high, compute("subtract", place, rank)));
  }

  // Parts may overflow where NumPy's order does not, and the other way round.
  Expression sum() const {
    if (node_.folding.is_part || terms_->type != kDouble) return in_two_rounds(node_.folding);
    Folding part = node_.folding;
    part.is_part = true;
    return with_inputs(node_, {terms_, in_two_rounds(part)});
  }

  // The first round reduces one axis, or segments of the only one.
  Expression in_two_rounds(const Folding& first) const {
    // A sum that came to NaN is not a missing value.
    const Folding second{.fold = first.fold,
                         .skips_nan = first.skips_nan && first.fold != Fold::kSum,
                         .is_part = first.is_part};
    const Shape& extents = terms_->extents;
    const int last = terms_->rank() - 1;
    if (last > node_.rank()) {
      // Where it can, it keeps the last axis, along which elements lie side by side.
      auto axis = std::max_element(extents.begin() + node_.rank(), extents.end() - 1);
      if (*axis < std::min<Index>(extents.back(), 32)) axis = extents.end() - 1;
      const Expression partial =
          reduction(terms_, {static_cast<int>(axis - extents.begin())}, first, kDouble);
      return reduction(stored_(partial), axes_from(node_.rank(), last), second, kDouble);
    }
    const Index whole = (extents.back() - 1) / kSegment;
    std::vector<Expression> parts{
        segments(terms_, 0, whole, kSegment),
        segments(terms_, whole * kSegment, 1, extents.back() - whole * kSegment)};
    for (Expression& part : parts) part = reduction(part, {last + 1}, first, kDouble);
    return reduction(stored_(join(parts, 0)), {0}, second, kDouble);
  }

  const Node& node_;
  Expression terms_;
  const std::function<Expression(const Expression&)>& stored_;
};

}  // namespace

bool is_long(const Node& reduction) {
  const Fold fold = reduction.folding.fold;
  // Places take two passes, which pays only if there are too few results to share out.
  if (fold == Fold::kArgMin || fold == Fold::kArgMax)
    return reduction.terms() > kMostTerms * count_of(reduction.extents);
  // A part of a product may overflow or vanish where the whole does not.
  return fold != Fold::kProduct && !reduction.has_parts() &&
         reduction.terms() > (fold == Fold::kQuantile ? kMostQuantileTerms : kMostTerms);
}

Expression in_parts(const Node& reduction,
                    const std::function<Expression(const Expression&)>& stored) {
  return apply("positive", reduction.type, {Parts(reduction, stored).result()});
}

}  // namespace tarn::dynamic
