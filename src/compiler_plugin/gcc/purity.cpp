#include "compiler_plugin/gcc/purity.hpp"

#include "compiler_plugin/gcc/flat_pass.hpp"
#include "compiler_plugin/gcc/origins.hpp"

namespace tarn::plugin {
namespace {

constexpr HOST_WIDE_INT kMostLocalBytes = 32 << 10;  // They are on the calling thread's stack.

bool is_tarns(tree variable) {
  return DECL_NAME(variable) != nullptr &&
         std::string_view(IDENTIFIER_POINTER(DECL_NAME(variable))).starts_with("tarn_flat_");
}

bool leads_to_place(tree pointer, std::set<tree>& met) {
  if (TREE_CODE(pointer) == ADDR_EXPR) {
    tree base = get_base_address(TREE_OPERAND(pointer, 0));
    return TREE_CODE(base) == MEM_REF && leads_to_place(TREE_OPERAND(base, 0), met);
  }
  if (TREE_CODE(pointer) != SSA_NAME) return false;
  if (!met.insert(pointer).second) return true;
  gimple* const source = SSA_NAME_DEF_STMT(pointer);
  if (auto* const choice = dyn_cast<gphi*>(source)) {
    for (unsigned k = 0; k < gimple_phi_num_args(choice); ++k)
      if (!leads_to_place(gimple_phi_arg_def(choice, k), met)) return false;
    return true;
  }
  if (!is_gimple_assign(source)) return callee_of(source) == "tarn_flat_place";
  const tree_code code = gimple_assign_rhs_code(source);
  return (code == POINTER_PLUS_EXPR || code == SSA_NAME || code == ADDR_EXPR) &&
         leads_to_place(gimple_assign_rhs1(source), met);
}

bool is_place(tree pointer) {
  std::set<tree> met;
  return leads_to_place(pointer, met);
}

// Whether a store stays within its variable, so long as each index is within its bounds.
bool stays_within(tree target, tree variable, HOST_WIDE_INT bytes) {
  tree furthest = unshare_expr(target);
  for (tree part = furthest; handled_component_p(part); part = TREE_OPERAND(part, 0)) {
    if (TREE_CODE(part) != ARRAY_REF || TREE_CODE(TREE_OPERAND(part, 1)) == INTEGER_CST) continue;
    tree last = array_ref_up_bound(part);
    if (last == nullptr || !tree_fits_shwi_p(last) || !integer_zerop(array_ref_low_bound(part)))
      return false;
    TREE_OPERAND(part, 1) = last;
  }
  poly_int64 offset = 0;
  return get_addr_base_and_unit_offset(furthest, &offset) == variable && bytes >= 0 &&
         offset.to_constant() >= 0 &&
         offset.to_constant() + bytes <= int_size_in_bytes(TREE_TYPE(variable));
}

bool may_store(tree target, HOST_WIDE_INT bytes) {
  if (TREE_CODE(target) == SSA_NAME) return true;
  tree base = get_base_address(target);
  if (base == nullptr) return false;
  if (TREE_CODE(base) == MEM_REF) return is_place(TREE_OPERAND(base, 0));
  return DECL_P(base) && (is_tarns(base) || (auto_var_in_fn_p(base, current_function_decl) &&
                                             stays_within(target, base, bytes)));
}

bool may_store(tree target) { return may_store(target, int_size_in_bytes(TREE_TYPE(target))); }

bool may_store_at(tree pointer, HOST_WIDE_INT bytes) {
  return is_place(pointer) ||
         (TREE_CODE(pointer) == ADDR_EXPR && is_gimple_min_invariant(pointer) &&
          may_store(TREE_OPERAND(pointer, 0), bytes));
}

// A function of numbers may set errno, at which the runtime looks afterwards. lgamma sets signgam.
bool is_mathematics(gcall* call) {
  tree callee = gimple_call_fndecl(call);
  const bool is_unfolded =
      DECL_SOURCE_FILE(callee) != nullptr &&
      std::string_view(DECL_SOURCE_FILE(callee)).ends_with("tarn/detail/unfolded_math.hpp");
  const std::string_view name = callee_of(call);
  if ((!is_unfolded && !gimple_call_builtin_p(call, BUILT_IN_NORMAL)) ||
      (name.find("gamma") != std::string_view::npos &&
       name.find("tgamma") == std::string_view::npos))
    return false;
  const bool gives_parts =
      name.find("frexp") != std::string_view::npos || name.find("modf") != std::string_view::npos;
  bool has_real = false;
  for (unsigned k = 0; k < gimple_call_num_args(call); ++k) {
    tree argument = gimple_call_arg(call, k), type = TREE_TYPE(argument);
    has_real |= FLOAT_TYPE_P(type);
    if (POINTER_TYPE_P(type) &&
        !(gives_parts && may_store_at(argument, int_size_in_bytes(TREE_TYPE(type)))))
      return false;
  }
  return has_real;
}

bool is_pure_call(gcall* call) {
  if (gimple_call_lhs(call) != nullptr && !may_store(gimple_call_lhs(call))) return false;
  const bool has_no_effect = (gimple_call_flags(call) & (ECF_CONST | ECF_PURE)) != 0;
  if (gimple_call_internal_p(call)) return has_no_effect;
  const std::string_view name = callee_of(call);
  if (name.empty()) return false;
  // The runtime drops a loop whose body is refused, and it fails on the workers.
  if (name.starts_with("tarn_flat_") || name == "stated_fact" || name == "unstated_fact" ||
      name == "refuse_body" || name == "refuse_reach")
    return true;
  if (!gimple_call_builtin_p(call, BUILT_IN_NORMAL)) return is_mathematics(call);
  switch (DECL_FUNCTION_CODE(gimple_call_fndecl(call))) {
    case BUILT_IN_MEMCPY:
    case BUILT_IN_MEMMOVE:
    case BUILT_IN_MEMSET:
      return tree_fits_shwi_p(gimple_call_arg(call, 2)) &&
             may_store_at(gimple_call_arg(call, 0), tree_to_shwi(gimple_call_arg(call, 2)));
    case BUILT_IN_THREAD_POINTER:
      return false;
    default:
      return has_no_effect || is_mathematics(call);
  }
}

bool is_pure_statement(gimple* statement) {
  if (gimple_has_volatile_ops(statement) && !gimple_clobber_p(statement)) return false;
  switch (gimple_code(statement)) {
    case GIMPLE_ASSIGN:
      return gimple_clobber_p(statement) || may_store(gimple_assign_lhs(statement));
    case GIMPLE_CALL:
      return is_pure_call(as_a<gcall*>(statement));
    case GIMPLE_ASM:
      return *gimple_asm_string(as_a<gasm*>(statement)) == 0 && gimple_vdef(statement) == nullptr;
    case GIMPLE_PHI:
    case GIMPLE_COND:
    case GIMPLE_SWITCH:
    case GIMPLE_LABEL:
    case GIMPLE_RETURN:
    case GIMPLE_PREDICT:
    case GIMPLE_NOP:
      return true;
    default:
      return false;
  }
}

tree note_variable(tree* part, int* /*goes_deeper*/, void* variables) {
  if (VAR_P(*part)) static_cast<std::set<tree>*>(variables)->insert(*part);
  return nullptr;
}

void add_variables(gimple* statement, std::set<tree>& variables) {
  auto* const choice = dyn_cast<gphi*>(statement);
  for (unsigned k = 0; choice != nullptr && k < gimple_phi_num_args(choice); ++k)
    walk_tree(gimple_phi_arg_def_ptr(choice, k), note_variable, &variables, nullptr);
  for (unsigned k = 0; k < gimple_num_ops(statement); ++k)
    walk_tree(gimple_op_ptr(statement, k), note_variable, &variables, nullptr);
}

bool refuse(gimple* statement) {
  if (dump_file != nullptr)
    fputs("Impure: ", dump_file), print_gimple_stmt(dump_file, statement, 0);
  return false;
}

}  // namespace

bool is_pure(function* code) {
  std::set<tree> variables;
  for (gimple* statement : statements_of(code)) {
    if (is_gimple_debug(statement)) continue;
    if (!is_pure_statement(statement)) return refuse(statement);
    add_variables(statement, variables);
  }
  HOST_WIDE_INT local_bytes = 0;
  for (tree variable : variables) {
    if (!is_global_var(variable)) {
      local_bytes += int_size_in_bytes(TREE_TYPE(variable));
    } else if (DECL_THREAD_LOCAL_P(variable) && !is_tarns(variable) &&
               !(DECL_NAME(variable) != nullptr && id_equal(DECL_NAME(variable), "seen_nans"))) {
      return false;
    }
  }
  return local_bytes <= kMostLocalBytes;
}

void check_local_stores(function* code) {
  free_dominance_info(CDI_DOMINATORS);
  for (gimple* statement : statements_of(code)) {
    if (!gimple_store_p(statement) || gimple_clobber_p(statement)) continue;
    tree target = gimple_get_lhs(statement);
    if (!DECL_P(get_base_address(target))) continue;
    for (tree part = target; handled_component_p(part); part = TREE_OPERAND(part, 0)) {
      if (TREE_CODE(part) != ARRAY_REF || TREE_CODE(TREE_OPERAND(part, 1)) == INTEGER_CST) continue;
      tree index = make_ssa_name(sizetype);
      gimple* const widening = gimple_build_assign(index, NOP_EXPR, TREE_OPERAND(part, 1));
      gimple_stmt_iterator at = gsi_for_stmt(statement);
      gsi_insert_before(&at, widening, GSI_SAME_STMT);
      gcond* const test = gimple_build_cond(
          GT_EXPR, index, fold_convert(sizetype, array_ref_up_bound(part)), nullptr, nullptr);
      basic_block beyond =
          insert_cond_bb(gimple_bb(widening), widening, test, profile_probability::very_unlikely());
      gcall* const trap = gimple_build_call(builtin_decl_explicit(BUILT_IN_TRAP), 0);
      gimple_call_set_ctrl_altering(trap, true);
      at = gsi_start_bb(beyond);
      gsi_insert_after(&at, trap, GSI_NEW_STMT);
      remove_edge(single_succ_edge(beyond));
      loops_state_set(LOOPS_NEED_FIXUP);
    }
  }
}

}  // namespace tarn::plugin
