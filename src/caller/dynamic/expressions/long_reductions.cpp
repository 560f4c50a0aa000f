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

  // Finds the term that has `rank` others before it, by halving the range of doubles.
  Expression term_of_rank(const Expression& rank) const {
    const bool is_float = terms_->type == ElementType::float32;
    Expression low =
        constant(-kInfinity);  // Too few terms are up to this, unless it is the answer,
    Expression high = constant(kInfinity);  // and enough are up to this.
    const auto are_enough = [&](const Expression& limit) {
      return stored_(compute("greater", total(compute("less_equal", terms_, spread(limit))), rank));
    };
    const Expression is_lowest = are_enough(low);
    for (int round = 0; round < (is_float ? 36 : 64); ++round) {
      const Expression middle = stored_(compute("halfway", low, high));
      const Expression is_high = are_enough(middle);
      low = stored_(compute("where", is_high, low, middle));
      high = stored_(compute("where", is_high, middle, high));
    }
    return stored_(compute("where", is_lowest, constant(-kInfinity), least_above(low)));
  }

  Expression least_above(const Expression& limit) const {
    return total(compute("where", compute("greater", terms_, spread(limit)), terms_,
                         filled(terms_->extents, kInfinity)),
                 Fold::kMin);
  }

  Expression quantile() const {
    const Folding& folding = node_.folding;
    const Expression number = stored_(total(compute("equal", terms_, terms_)));
    const Expression place = compute("quantile_place", number, constant(folding.parameter),
                                     constant(static_cast<int>(folding.between)));
    const Expression rank = compute("floor", place);
    const Expression low = term_of_rank(rank);
    const Expression next_rank = compute("minimum", compute("add", rank, constant(1)),
                                         compute("subtract", number, constant(1)));
    const Expression is_repeated =
        compute("greater", total(compute("less_equal", terms_, spread(low))), next_rank);
    const Expression high = compute("where", is_repeated, low, least_above(low));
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
  // A part of a product may overflow or vanish where the whole does not.
  return fold != Fold::kArgMin && fold != Fold::kArgMax && fold != Fold::kProduct &&
         !reduction.has_parts() &&
         reduction.terms() > (fold == Fold::kQuantile ? kMostQuantileTerms : kMostTerms);
}

Expression in_parts(const Node& reduction,
                    const std::function<Expression(const Expression&)>& stored) {
  return apply("positive", reduction.type, {Parts(reduction, stored).result()});
}

}  // namespace tarn::dynamic
