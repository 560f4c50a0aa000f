#include "caller/dynamic/expressions/own_loops.hpp"

#include "caller/dynamic/expressions/operations.hpp"
#include "tarn/scan.hpp"
#include "tarn/select.hpp"
#include "tarn/sort.hpp"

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

void run_own_loops(const Node& node, const Array& terms, const Array& into) {
  // The step's arrays are fixed, so it can have no temporary.
  const detail::Cutting cutting{.verb = "computation",
                                .source = {__FILE__, __LINE__},
                                .rank = terms.rank(),
                                .may_restack = false};
  const int axis = node.axis + kMaxRank - node.rank();
  if (node.kind == Node::Kind::kSelection) {
    const Index count = detail::select(
        cutting, terms.as<std::int8_t>(), tarn::Array<Index, 1>(into.erased()),
        [](std::int8_t value) { return value != 0; },
        [](std::int8_t, Index position) { return position; });
    if (count != node.extents.front()) throw Error("a selection's mask has changed. Make it again");
    return;
  }
  if (node.kind != Node::Kind::kScan)
    return detail::sort_along(cutting, axis, terms.slot(), into.slot());
  const Accumulate accumulate{node.folding.fold};
  terms.type() == ElementType::int64
      ? detail::scan(cutting, axis, terms.as<std::int64_t>(), terms.as<std::int64_t>(), accumulate)
      : detail::scan(cutting, axis, terms.as<double>(), terms.as<double>(), accumulate);
}

}  // namespace tarn::dynamic
