#include "compiler_plugin/gcc/folding.hpp"

#include "compiler_plugin/gcc/origins.hpp"

namespace tarn::plugin {

void heed_rounding_modes() {
  const auto heed_in = [](tree options) {
    if (options != nullptr) TREE_OPTIMIZATION(options)->x_flag_rounding_math = 1;
  };
  flag_rounding_math = 1;
  heed_in(optimization_default_node);
  heed_in(optimization_current_node);
  cgraph_node* node = nullptr;
  FOR_EACH_FUNCTION(node) heed_in(DECL_FUNCTION_SPECIFIC_OPTIMIZATION(node->decl));
}

void call_complex_operators(function* code) {
  constexpr int kRulesOfC = 2;  // Only they have functions.
  if (flag_complex_method != kRulesOfC) return;
  for (gimple* statement : statements_of(code)) {
    if (!is_gimple_assign(statement)) continue;
    const tree_code operation = gimple_assign_rhs_code(statement);
    tree type = TREE_TYPE(result_of(statement));
    if (!COMPLEX_FLOAT_TYPE_P(type) || (operation != MULT_EXPR && operation != RDIV_EXPR)) continue;
    const int first = operation == MULT_EXPR ? BUILT_IN_COMPLEX_MUL_MIN : BUILT_IN_COMPLEX_DIV_MIN;
    const int mode = TYPE_MODE(type) - MIN_MODE_COMPLEX_FLOAT;
    gimple_stmt_iterator at = gsi_for_stmt(statement);
    auto_vec<tree> parts;
    for (tree operand : {gimple_assign_rhs1(statement), gimple_assign_rhs2(statement)}) {
      for (const tree_code part : {REALPART_EXPR, IMAGPART_EXPR}) {
        parts.safe_push(create_tmp_reg(TREE_TYPE(type)));
        gsi_insert_before(
            &at, gimple_build_assign(parts.last(), fold_build1(part, TREE_TYPE(type), operand)),
            GSI_SAME_STMT);
      }
    }
    gcall* const call = gimple_build_call_vec(
        builtin_decl_explicit(static_cast<built_in_function>(first + mode)), parts);
    gimple_call_set_lhs(call, result_of(statement));
    gsi_replace(&at, call, /*update_eh_info=*/true);
  }
}

}  // namespace tarn::plugin
