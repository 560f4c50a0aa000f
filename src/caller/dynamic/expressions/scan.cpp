#include "caller/dynamic/expressions/scan.hpp"

#include "caller/dynamic/expressions/operations.hpp"
#include "tarn/scan.hpp"

namespace tarn::dynamic {
namespace {

// An expression's integers are held as doubles, so a total that one can't hold fails the loop.
struct Accumulate {
  Fold fold;

  double operator()(double total, double term) const {
    return fold == Fold::kSum ? total + term : total * term;
  }
  std::int64_t operator()(std::int64_t total, std::int64_t term) const {
    std::array next{(*this)(static_cast<double>(total), static_cast<double>(term))};
    convert(ElementType::int64, next);
    return static_cast<std::int64_t>(next[0]);
  }
};

}  // namespace

void run_scan(const Node& scan, const Array& terms) {
  // The step's arrays are fixed, so it can have no temporary.
  const detail::Cutting cutting{.verb = "running total",
                                .source = {__FILE__, __LINE__},
                                .rank = terms.rank(),
                                .may_restack = false};
  const int axis = scan.axis + kMaxRank - scan.rank();
  const Accumulate accumulate{scan.folding.fold};
  terms.type() == ElementType::int64
      ? detail::scan(cutting, axis, terms.as<std::int64_t>(), terms.as<std::int64_t>(), accumulate)
      : detail::scan(cutting, axis, terms.as<double>(), terms.as<double>(), accumulate);
}

}  // namespace tarn::dynamic
