#include "compiler_plugin/gcc/origins.hpp"

namespace tarn::plugin {
namespace {

enum class Test { kOther, kIsNan, kIsNumber };

// What a comparison or branch asks about the value.
Test test_by(gimple* statement, tree value) {
  const bool is_branch = is_a<gcond*>(statement);
  if (!is_branch && !(is_gimple_assign(statement) && gimple_num_ops(statement) == 3))
    return Test::kOther;
  const unsigned first = is_branch ? 0 : 1;
  if (gimple_op(statement, first) != value || gimple_op(statement, first + 1) != value)
    return Test::kOther;
  const tree_code code = gimple_expr_code(statement);
  if (code == UNORDERED_EXPR || code == NE_EXPR) return Test::kIsNan;
  return code == ORDERED_EXPR || code == EQ_EXPR ? Test::kIsNumber : Test::kOther;
}

bool is_choice(gimple* statement) {
  return is_gimple_assign(statement) && (gimple_assign_rhs_code(statement) == COND_EXPR ||
                                         gimple_assign_rhs_code(statement) == VEC_COND_EXPR);
}

bool comes_only_by(edge way, const Use& use) {
  if (use.way == way) return true;
  basic_block block = use.way != nullptr ? use.way->src : gimple_bb(use.statement);
  return single_pred_p(way->dest) && dominated_by_p(CDI_DOMINATORS, block, way->dest);
}

// Whether the code itself has ruled out a NaN, as detail::one_nan() does.
bool is_tested(const Use& use) {
  tree value = use.value();
  if (is_choice(use.statement)) {
    tree condition = gimple_assign_rhs1(use.statement);
    const Test wanted =
        use.place == gimple_assign_rhs2_ptr(use.statement) ? Test::kIsNumber : Test::kIsNan;
    if (TREE_CODE(condition) == SSA_NAME && test_by(SSA_NAME_DEF_STMT(condition), value) == wanted)
      return true;
  }
  imm_use_iterator uses;
  use_operand_p other = nullptr;
  FOR_EACH_IMM_USE_FAST(other, uses, value) {
    gimple* const branch = USE_STMT(other);
    const Test test = is_a<gcond*>(branch) ? test_by(branch, value) : Test::kOther;
    if (test == Test::kOther) continue;
    edge yes = nullptr, no = nullptr;
    extract_true_false_edges_from_block(gimple_bb(branch), &yes, &no);
    if (comes_only_by(test == Test::kIsNumber ? yes : no, use)) return true;
  }
  return false;
}

// Whether it is a constant with no NaN but the standard one.
bool is_standard(tree value) {
  if (TREE_CODE(value) == VECTOR_CST) {
    for (unsigned k = 0; k < vector_cst_encoded_nelts(value); ++k)
      if (!is_standard(VECTOR_CST_ENCODED_ELT(value, k))) return false;
    return true;
  }
  return TREE_CODE(value) == REAL_CST &&
         (!real_isnan(TREE_REAL_CST_PTR(value)) ||
          operand_equal_p(value, standard_nan(TREE_TYPE(value)), 0));
}

// Whether it is one of the C library's functions, under its name in detail/unfolded_math.hpp.
bool is_unfolded(tree function) {
  return function != nullptr && DECL_EXTERNAL(function) && DECL_SOURCE_FILE(function) != nullptr &&
         std::string_view(DECL_SOURCE_FILE(function)).ends_with("tarn/detail/unfolded_math.hpp");
}

// Of the functions that stand for instructions. Others, such as blends, only move numbers.
bool computes(internal_fn function) {
  switch (function) {
#define DEF_INTERNAL_FN(NAME, FLAGS, SPEC)
#define DEF_INTERNAL_FLT_FN(NAME, FLAGS, OPTAB, TYPE) case IFN_##NAME:
#include <internal-fn.def>
    case IFN_FMS:
    case IFN_FNMA:
    case IFN_FNMS:
    case IFN_RSQRT:
    case IFN_XORSIGN:
    case IFN_REDUC_PLUS:
    case IFN_REDUC_FMAX:
    case IFN_REDUC_FMIN:
    case IFN_FOLD_LEFT_PLUS:
    case IFN_MASK_FOLD_LEFT_PLUS:
    case IFN_VEC_ADDSUB:
    case IFN_VEC_FMADDSUB:
    case IFN_VEC_FMSUBADD:
    case IFN_COMPLEX_ADD_ROT90:
    case IFN_COMPLEX_ADD_ROT270:
    case IFN_COMPLEX_MUL:
    case IFN_COMPLEX_MUL_CONJ:
      return true;
    default:
      return false;
  }
}

bool changes_only_sign(gimple* statement) {
  if (is_gimple_assign(statement)) {
    const tree_code operation = gimple_assign_rhs_code(statement);
    return operation == NEGATE_EXPR || operation == ABS_EXPR || operation == CONJ_EXPR;
  }
  constexpr std::array kFunctions{
      CFN_COPYSIGN,      CFN_BUILT_IN_COPYSIGN, CFN_BUILT_IN_COPYSIGNF, CFN_BUILT_IN_COPYSIGNL,
      CFN_BUILT_IN_FABS, CFN_BUILT_IN_FABSF,    CFN_BUILT_IN_FABSL};
  return is_gimple_call(statement) &&
         std::ranges::count(kFunctions, gimple_call_combined_fn(statement)) > 0;
}

}  // namespace

bool is_tarns(gimple* statement) {
  const char* const file = gimple_filename(statement);
  return file != nullptr && std::string_view(file).find("include/tarn/") != std::string_view::npos;
}

tree result_of(gimple* statement) {
  if (auto* const assembly = dyn_cast<gasm*>(statement))
    return gimple_asm_noutputs(assembly) == 1 ? TREE_VALUE(gimple_asm_output_op(assembly, 0))
                                              : nullptr;
  return is_a<gphi*>(statement) ? gimple_phi_result(statement) : gimple_get_lhs(statement);
}

std::vector<Use> operands_of(gimple* statement) {
  std::vector<Use> uses;
  if (auto* const phi = dyn_cast<gphi*>(statement)) {
    for (unsigned k = 0; k < gimple_phi_num_args(phi); ++k)
      uses.push_back({phi, gimple_phi_arg_def_ptr(phi, k), gimple_phi_arg_edge(phi, k)});
    return uses;
  }
  unsigned first = is_gimple_assign(statement) || is_gimple_call(statement) ? 1 : 0;
  if (auto* const assembly = dyn_cast<gasm*>(statement)) first = gimple_asm_noutputs(assembly);
  for (unsigned k = first; k < gimple_num_ops(statement); ++k) {
    tree* place = gimple_op_ptr(statement, k);
    if (*place == nullptr) continue;
    if (TREE_CODE(*place) == TREE_LIST) place = &TREE_VALUE(*place);
    while (handled_component_p(*place)) place = &TREE_OPERAND(*place, 0);
    if (TREE_CODE(*place) == CONSTRUCTOR) {
      for (unsigned part = 0; part < CONSTRUCTOR_NELTS(*place); ++part)
        uses.push_back({statement, &CONSTRUCTOR_ELT(*place, part)->value});
    } else {
      uses.push_back({statement, place});
    }
  }
  return uses;
}

bool is_real(tree value) {
  return value != nullptr && TREE_TYPE(value) != nullptr && FLOAT_TYPE_P(TREE_TYPE(value));
}

bool are_alike(tree one, tree other) {
  return is_real(one) && is_real(other) && element_mode(one) == element_mode(other);
}

tree mask_of(gimple* statement) {
  const bool is_masked =
      is_gimple_call(statement) && gimple_call_internal_p(statement) &&
      conditional_internal_fn_code(gimple_call_internal_fn(statement)) != ERROR_MARK;
  return is_masked ? gimple_call_arg(statement, 0) : nullptr;
}

bool is_arithmetic(gimple* statement) {
  if (!is_real(result_of(statement))) return false;
  if (is_gimple_assign(statement)) {
    constexpr std::array kOperators{PLUS_EXPR, MINUS_EXPR, MULT_EXPR, RDIV_EXPR, NEGATE_EXPR,
                                    ABS_EXPR,  MIN_EXPR,   MAX_EXPR,  CONJ_EXPR};
    return std::ranges::count(kOperators, gimple_assign_rhs_code(statement)) > 0;
  }
  if (!is_gimple_call(statement)) return false;
  if (gimple_call_internal_p(statement))
    return mask_of(statement) != nullptr || computes(gimple_call_internal_fn(statement));
  // A mathematical function may be a call in one version and an instruction in another.
  return (gimple_call_builtin_p(statement, BUILT_IN_NORMAL) ||
          is_unfolded(gimple_call_fndecl(statement))) &&
         gimple_call_num_args(statement) > 0 && is_real(gimple_call_arg(statement, 0));
}

std::vector<Use> copied_by(gimple* statement) {
  const auto operands = [&](unsigned first, unsigned count) {
    std::vector<Use> uses;
    uses.reserve(count);
    for (unsigned k = 0; k < count; ++k)
      uses.push_back({statement, gimple_op_ptr(statement, first + k)});
    return uses;
  };
  if (!is_real(result_of(statement))) return {};
  if (is_a<gphi*>(statement)) return operands_of(statement);
  // Tarn's own assembly only moves lanes.
  if (is_a<gasm*>(statement) && is_tarns(statement)) return operands_of(statement);
  if (mask_of(statement) != nullptr) return {operands_of(statement).back()};
  if (!is_gimple_assign(statement) || gimple_vuse(statement) != nullptr) return {};
  switch (gimple_assign_rhs_code(statement)) {
    case COND_EXPR:
    case VEC_COND_EXPR:
      return operands(2, 2);
    case COMPLEX_EXPR:
    case VEC_PERM_EXPR:
    case BIT_INSERT_EXPR:
      return operands(1, 2);
    case PAREN_EXPR:
    case VEC_DUPLICATE_EXPR:
      return operands(1, 1);
    // A change of precision keeps a NaN's sign and payload, however it is compiled.
    case NOP_EXPR:
    case CONVERT_EXPR:
    case VEC_UNPACK_LO_EXPR:
    case VEC_UNPACK_HI_EXPR:
    case VEC_PACK_TRUNC_EXPR:
      return operands_of(statement);
    default:
      break;
  }
  if (!gimple_assign_single_p(statement)) return {};
  std::vector<Use> parts = operands_of(statement);
  for (const Use& part : parts)
    if (!are_alike(part.value(), result_of(statement))) return {};
  return parts;
}

std::vector<gimple*> statements_of(function* code) {
  std::vector<gimple*> all;
  basic_block block = nullptr;
  FOR_EACH_BB_FN(block, code) {
    for (auto at = gsi_start_phis(block); !gsi_end_p(at); gsi_next(&at)) all.push_back(at.phi());
    for (auto at = gsi_start_nondebug_bb(block); !gsi_end_p(at); gsi_next_nondebug(&at))
      all.push_back(gsi_stmt(at));
  }
  return all;
}

tree standard_nan(tree type) {
  if (VECTOR_TYPE_P(type)) return build_vector_from_val(type, standard_nan(TREE_TYPE(type)));
  REAL_VALUE_TYPE nan;
  real_nan(&nan, "", 1, TYPE_MODE(type));
  return build_real(type, nan);
}

Origins::Origins(function* code) : by_name_(SSANAMES(code)->length()) {
  std::vector<gimple*> pending = statements_of(code);
  std::reverse(pending.begin(), pending.end());
  while (!pending.empty()) {
    gimple* const statement = pending.back();
    pending.pop_back();
    tree result = result_of(statement);
    if (!is_real(result) || TREE_CODE(result) != SSA_NAME) continue;
    const unsigned origins = of_result(statement);
    if (std::exchange(by_name_[SSA_NAME_VERSION(result)], origins) == origins) continue;
    imm_use_iterator uses;
    use_operand_p use = nullptr;
    FOR_EACH_IMM_USE_FAST(use, uses, result) pending.push_back(USE_STMT(use));
  }
}

unsigned Origins::of(const Use& use) const {
  tree value = use.value();
  if (TREE_CODE(value) != SSA_NAME) return is_standard(value) ? 0 : kGiven;
  if (!is_real(value) || result_of(SSA_NAME_DEF_STMT(value)) != value) return kGiven;
  return is_tested(use) ? 0 : by_name_[SSA_NAME_VERSION(value)];
}

unsigned Origins::of_result(gimple* statement) const {
  if (is_gimple_assign(statement) && gimple_assign_rhs_code(statement) == FLOAT_EXPR) return 0;
  const std::vector<Use> copied = copied_by(statement);
  unsigned origins = is_arithmetic(statement) ? kComputed : copied.empty() ? kGiven : 0;
  for (const Use& use : copied) origins |= of(use);
  if (changes_only_sign(statement)) {
    for (const Use& use : operands_of(statement))
      if (is_real(use.value()) && (of(use) & (kGiven | kSignalling)) != 0) origins |= kSignalling;
  }
  return origins;
}

}  // namespace tarn::plugin
