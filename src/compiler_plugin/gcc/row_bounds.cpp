#include "compiler_plugin/gcc/row_bounds.hpp"

namespace tarn::plugin {
namespace {

// With bases and indices below these, no linear value overflows, and nor does a sum of a few.
constexpr long kLargestBase = 1L << 59, kLargestIndex = 1L << 40;
constexpr long kWidestEnd = 8;

tree number(long value) { return build_int_cst(long_integer_type_node, value); }

}  // namespace

RowBounds::RowBounds(tree first, tree end) : from_(first), to_(end) {
  require(GE_EXPR, first, number(0));
  require(LE_EXPR, end, number(kLargestIndex));
  tree half = compute(RSHIFT_EXPR, TREE_TYPE(first), wrapping(MINUS_EXPR, end, first), number(1));
  typical_ =
      wrapping(PLUS_EXPR, first, compute(MIN_EXPR, TREE_TYPE(first), half, number(kWidestEnd)));
}

tree RowBounds::add(gimple* statement) {
  gimple_seq_add_stmt(&code_, statement);
  return gimple_get_lhs(statement);
}

tree RowBounds::compute(tree_code code, tree type, tree a, tree b) {
  if (TREE_CODE(a) == INTEGER_CST && TREE_CODE(b) == INTEGER_CST) {
    tree folded = fold_binary(code, type, a, b);
    if (folded != nullptr && TREE_CODE(folded) == INTEGER_CST && !TREE_OVERFLOW(folded))
      return folded;
  }
  return add(gimple_build_assign(make_ssa_name(type), code, a, b));
}

tree RowBounds::wrapping(tree_code code, tree a, tree b) {
  return as(long_integer_type_node, compute(code, long_unsigned_type_node, as_word(a), as_word(b)));
}

void RowBounds::require(tree_code comparison, tree a, tree b) {
  holds_ = compute(BIT_AND_EXPR, boolean_type_node, holds_,
                   compute(comparison, boolean_type_node, a, as(TREE_TYPE(a), b)));
}

// Gives it as a signed number.
tree RowBounds::small(tree base) {
  require(LT_EXPR, as_word(wrapping(PLUS_EXPR, base, number(kLargestBase))),
          number(2 * kLargestBase));
  return as(long_integer_type_node, base);
}

void RowBounds::require_not_negative(tree base, long step) {
  tree type = long_integer_type_node;
  if (step == 0) return require(GE_EXPR, base, number(0));
  if (step > 0) {
    tree least = wrapping(MINUS_EXPR, number(0), base);
    if (step > 1) least = compute(CEIL_DIV_EXPR, type, least, number(step));
    from_ = compute(MAX_EXPR, type, from_, least);
  } else {
    tree most = step < -1 ? compute(FLOOR_DIV_EXPR, type, base, number(-step)) : base;
    to_ = compute(MIN_EXPR, type, to_, wrapping(PLUS_EXPR, most, number(1)));
  }
}

void RowBounds::require_order(tree_code comparison, Linear a, Linear b, tree type) {
  if (comparison == GT_EXPR || comparison == GE_EXPR) std::swap(a, b);
  const bool is_strict = comparison == LT_EXPR || comparison == GT_EXPR;
  tree low = small(a.base), high = small(b.base);
  if (TYPE_UNSIGNED(type)) require_not_negative(low, a.step);
  require_not_negative(wrapping(MINUS_EXPR, wrapping(MINUS_EXPR, high, low), number(is_strict)),
                       b.step - a.step);
}

void RowBounds::require_within(const Linear& value, tree type) {
  require_order(LE_EXPR, {TYPE_MIN_VALUE(type)}, value, long_integer_type_node);
  require_order(LE_EXPR, value, {TYPE_MAX_VALUE(type)}, long_integer_type_node);
}

// It is the quotient a little way into the row.
tree RowBounds::require_one_quotient(const Linear& dividend, tree divisor) {
  tree type = long_integer_type_node, base = small(dividend.base), by = small(divisor);
  require(GT_EXPR, by, number(0));
  by = compute(MAX_EXPR, type, by, number(1));
  tree typical = wrapping(PLUS_EXPR, base, wrapping(MULT_EXPR, typical_, number(dividend.step)));
  tree quotient = compute(TRUNC_DIV_EXPR, type, compute(MAX_EXPR, type, typical, number(0)), by);
  tree rest = wrapping(MINUS_EXPR, base, wrapping(MULT_EXPR, quotient, by));
  require_not_negative(rest, dividend.step);
  require_not_negative(wrapping(MINUS_EXPR, wrapping(MINUS_EXPR, by, rest), number(1)),
                       -dividend.step);
  return quotient;
}

std::pair<tree, tree> RowBounds::finish(gimple* statement) {
  tree to = add(gimple_build_assign(make_ssa_name(TREE_TYPE(to_)), COND_EXPR, holds_, to_, from_));
  gimple_stmt_iterator at = gsi_for_stmt(statement);
  gsi_insert_seq_before(&at, std::exchange(code_, nullptr), GSI_SAME_STMT);
  return {from_, to};
}

}  // namespace tarn::plugin
