#include "compiler_plugin/gcc/folding.hpp"

#include "compiler_plugin/gcc/origins.hpp"

namespace tarn::plugin {
namespace {

bool comes_from(tree function, std::string_view header) {
  return DECL_SOURCE_FILE(function) != nullptr &&
         std::string_view(DECL_SOURCE_FILE(function)).ends_with(header);
}

bool is_named_pow(tree function) {
  if (function == nullptr || DECL_NAME(function) == nullptr) return false;
  std::string_view name = IDENTIFIER_POINTER(DECL_NAME(function));
  constexpr std::string_view kBuiltIn = "__builtin_";
  if (name.starts_with(kBuiltIn)) name.remove_prefix(kBuiltIn.size());
  return name == "pow" || name == "powf" || name == "powl";
}

bool equals(tree value, int number) {
  if (TREE_CODE(value) == INTEGER_CST) return wi::to_widest(value) == number;
  HOST_WIDE_INT whole = 0;
  return TREE_CODE(value) == REAL_CST && real_isinteger(TREE_REAL_CST_PTR(value), &whole) &&
         whole == number;
}

void expand_power(gimple* call, bool is_square) {
  tree type = TREE_TYPE(result_of(call));
  tree given = gimple_call_arg(call, 0);
  tree base = create_tmp_reg(type);
  tree power = create_tmp_reg(type);
  gimple_stmt_iterator at = gsi_for_stmt(call);
  const auto emit = [&](auto... operands) {
    gsi_insert_before(&at, gimple_build_assign(operands...), GSI_SAME_STMT);
  };
  emit(base, is_real(given) ? NOP_EXPR : FLOAT_EXPR, given);
  is_square ? emit(power, MULT_EXPR, base, base)
            : emit(power, RDIV_EXPR, build_one_cst(type), base);
  gsi_replace(&at, gimple_build_assign(result_of(call), power), /*update_eh_info=*/true);
  gimple_purge_dead_eh_edges(gsi_bb(at));
}

}  // namespace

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

void expand_constant_powers(function* code) {
  if (optimize == 0) return;
  for (gimple* call : statements_of(code)) {
    if (!is_gimple_call(call) || gimple_call_num_args(call) < 2) continue;
    tree function = gimple_call_fndecl(call);
    const bool is_square = equals(gimple_call_arg(call, 1), 2);
    if (!is_named_pow(function) || !(is_square || equals(gimple_call_arg(call, 1), -1)) ||
        result_of(call) == nullptr || !SCALAR_FLOAT_TYPE_P(TREE_TYPE(result_of(call))))
      continue;
    if (comes_from(function, "tarn/detail/mixed_math.hpp")) {
      gimple_call_set_arg(call, 2, build_one_cst(TREE_TYPE(gimple_call_arg(call, 2))));
    } else if (fndecl_built_in_p(function) || comes_from(function, "/cmath") ||
               comes_from(function, "tarn/detail/unfolded_math.hpp")) {
      expand_power(call, is_square);
    }
  }
}

}  // namespace tarn::plugin
