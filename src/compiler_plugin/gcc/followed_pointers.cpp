#include "compiler_plugin/gcc/followed_pointers.hpp"

#include "compiler_plugin/gcc/origins.hpp"

namespace tarn::plugin {
namespace {

constexpr int kAnyDepth = 8;  // As of a list. The runtime then sets no limit.

struct Place {
  tree variable = nullptr;
  HOST_WIDE_INT offset = 0, bytes = 0;

  bool operator<(const Place& other) const {
    return std::tuple(DECL_UID(variable), offset, bytes) <
           std::tuple(DECL_UID(other.variable), other.offset, other.bytes);
  }
};

class Trail {
 public:
  // `depth` is how many pointers are followed from what lies there.
  void trace_memory(tree reference, int depth, bool is_whole = false) {
    tree base = get_base_address(reference);
    if (base != nullptr && TREE_CODE(base) == MEM_REF)
      return trace_pointer(TREE_OPERAND(base, 0), std::min(depth + 1, kAnyDepth));
    if (depth == 0 || base == nullptr || !VAR_P(base) || !is_global_var(base) ||
        DECL_THREAD_LOCAL_P(base))
      return;
    Place place{base, 0, int_size_in_bytes(TREE_TYPE(base))};
    if (poly_int64 at = 0; !is_whole && get_addr_base_and_unit_offset(reference, &at) == base)
      place = {base, at.to_constant(), int_size_in_bytes(TREE_TYPE(reference))};
    depths[place] = std::max(depths[place], depth);
  }

  void trace_pointer(tree value, int depth) {
    if (TREE_CODE(value) == ADDR_EXPR) return trace_memory(TREE_OPERAND(value, 0), depth - 1, true);
    if (TREE_CODE(value) != SSA_NAME || !seen_.emplace(value, depth).second) return;
    gimple* const source = SSA_NAME_DEF_STMT(value);
    if (auto* const choice = dyn_cast<gphi*>(source)) {
      for (unsigned k = 0; k < gimple_phi_num_args(choice); ++k)
        trace_pointer(gimple_phi_arg_def(choice, k), depth);
    } else if (gimple_assign_load_p(source)) {
      trace_memory(gimple_assign_rhs1(source), depth);
    } else if (is_gimple_assign(source)) {
      const bool has_offset = gimple_assign_rhs_code(source) == POINTER_PLUS_EXPR;
      for (unsigned k = 1; k < (has_offset ? 2 : gimple_num_ops(source)); ++k)
        trace_pointer(gimple_op(source, k), depth);
    }
  }

  std::map<Place, int> depths;

 private:
  std::set<std::pair<tree, int>> seen_;
};

std::map<Place, int> followed_by(function* code) {
  Trail trail;
  for (gimple* statement : statements_of(code)) {
    if (gimple_assign_load_p(statement)) trail.trace_memory(gimple_assign_rhs1(statement), 0);
    for (unsigned k = 0; is_gimple_call(statement) && k < gimple_call_num_args(statement); ++k) {
      tree argument = gimple_call_arg(statement, k);
      if (POINTER_TYPE_P(TREE_TYPE(argument))) trail.trace_pointer(argument, 1);
    }
  }
  return trail.depths;
}

// A version for rows is asked with a row that ends at 0. A stencil's is never run.
basic_block block_for_questions(function* code) {
  basic_block first = split_edge(single_succ_edge(ENTRY_BLOCK_PTR_FOR_FN(code)));
  for (tree given = DECL_ARGUMENTS(code->decl); given != nullptr; given = DECL_CHAIN(given)) {
    if (DECL_NAME(given) == nullptr || !id_equal(DECL_NAME(given), "end")) continue;
    gimple* const nothing = gimple_build_nop();
    gimple_stmt_iterator at = gsi_start_bb(first);
    gsi_insert_after(&at, nothing, GSI_NEW_STMT);
    gcond* const test = gimple_build_cond(EQ_EXPR, get_or_create_ssa_default_def(code, given),
                                          build_zero_cst(TREE_TYPE(given)), nullptr, nullptr);
    return insert_cond_bb(first, nothing, test, profile_probability::very_unlikely());
  }
  return first;
}

}  // namespace

void name_followed_pointers(function* code) {
  const std::map<Place, int> followed = followed_by(code);
  if (followed.empty()) return;
  free_dominance_info(CDI_DOMINATORS);
  tree number = long_integer_type_node;
  tree callee = build_fn_decl("tarn_flat_follows",
                              build_function_type_list(void_type_node, const_ptr_type_node, number,
                                                       number, number, nullptr));
  gimple_stmt_iterator at = gsi_start_bb(block_for_questions(code));
  for (const auto& [place, depth] : followed) {
    TREE_ADDRESSABLE(place.variable) = 1;
    gsi_insert_after(
        &at,
        gimple_build_call(callee, 4, build_fold_addr_expr(place.variable),
                          build_int_cst(number, place.offset), build_int_cst(number, place.bytes),
                          build_int_cst(number, depth == kAnyDepth ? INT_MAX : depth)),
        GSI_NEW_STMT);
  }
}

}  // namespace tarn::plugin
