#include "compiler_plugin/gcc/flat_pass.hpp"

#include "compiler_plugin/gcc/followed_pointers.hpp"
#include "compiler_plugin/gcc/interior.hpp"
#include "compiler_plugin/gcc/origins.hpp"
#include "compiler_plugin/gcc/purity.hpp"

namespace tarn::plugin {
namespace {

constexpr int kWordsOfWindows = 512;

// The word's number is cut to size, so that the load is safe wherever it has been moved.
void lower_load(gimple* call) {
  gimple_seq code = nullptr;
  tree word = gimple_build(&code, BIT_AND_EXPR, sizetype,
                           gimple_convert(&code, sizetype, gimple_call_arg(call, 1)),
                           size_int(kWordsOfWindows - 1));
  tree windows = gimple_call_arg(call, 0);
  tree address = gimple_build(&code, POINTER_PLUS_EXPR, TREE_TYPE(windows), windows,
                              gimple_build(&code, MULT_EXPR, sizetype, word, size_int(8)));
  tree type = TREE_TYPE(gimple_call_lhs(call)), loaded = make_ssa_name(type);
  tree source = build2(MEM_REF, type, address, build_int_cst(build_pointer_type(type), 0));
  TREE_THIS_NOTRAP(source) = 1;
  gimple_seq_add_stmt(&code, gimple_build_assign(loaded, source));
  gimple_stmt_iterator at = gsi_for_stmt(call);
  gsi_insert_seq_before(&at, code, GSI_SAME_STMT);
  replace_value(call, loaded);
}

void lower(gimple* call, bool is_pure) {
  const std::string_view name = callee_of(call);
  if (name == "tarn_flat_is_pure")
    return replace_value(call, is_pure ? boolean_true_node : boolean_false_node);
  if (name == "tarn_flat_never") return replace_value(call, boolean_false_node);
  if (name.empty() || gimple_call_lhs(call) == nullptr) return;
  tree type = TREE_TYPE(gimple_call_lhs(call));
  if (name == "tarn_flat_end") return replace_value(call, build_zero_cst(type));
  if (name == "tarn_flat_load") return lower_load(call);
  if (name == "tarn_flat_first" || name == "tarn_flat_index" || name == "tarn_flat_place") {
    gimple_seq code = nullptr;
    tree same = gimple_convert(&code, type, gimple_call_arg(call, 0));
    gimple_stmt_iterator at = gsi_for_stmt(call);
    gsi_insert_seq_before(&at, code, GSI_SAME_STMT);
    replace_value(call, same);
  }
}

// g++ has passed on what they store, but gives up before it finds that all are dead.
void drop_facts_of_iteration(function* code) {
  const auto is_fact = [](tree operand) {
    tree base =
        operand != nullptr
            ? get_base_address(TREE_CODE(operand) == ADDR_EXPR ? TREE_OPERAND(operand, 0) : operand)
            : nullptr;
    return base != nullptr && VAR_P(base) && DECL_NAME(base) != nullptr &&
           id_equal(DECL_NAME(base), "tarn_flat_iteration");
  };
  std::vector<gimple*> stores;
  for (gimple* statement : statements_of(code)) {
    const bool is_store = is_gimple_assign(statement) && is_fact(gimple_assign_lhs(statement));
    if (is_store) stores.push_back(statement);
    for (const Use& use : operands_of(statement))
      if (use.value() != gimple_get_lhs(statement) && is_fact(use.value())) return;
  }
  for (gimple* store : stores) {
    gimple_stmt_iterator at = gsi_for_stmt(store);
    unlink_stmt_vdef(store);
    gsi_remove(&at, true);
    release_defs(store);
  }
}

bool calls(function* code, std::string_view name) {
  return std::ranges::any_of(statements_of(code),
                             [=](gimple* each) { return callee_of(each) == name; });
}

constexpr pass_data kFlat{
    .type = GIMPLE_PASS, .name = "flat", .properties_required = PROP_cfg | PROP_ssa};

// It runs once the body has been inlined and its accesses have found their form, and before any
// pass that works on loops.
class FlatPass : public gimple_opt_pass {
 public:
  FlatPass() : gimple_opt_pass(kFlat, g) {}

  opt_pass* clone() override { return new FlatPass; }

  unsigned execute(function* code) override {
    if (!calls(code, "tarn_flat_is_pure")) return 0;
    const bool pure = is_pure(code);
    if (pure) drop_facts_of_iteration(code);
    if (pure && !calls(code, "tarn_flat_first")) name_followed_pointers(code);
    if (pure) cut_out_interior(code);
    if (pure) check_local_stores(code);
    for (gimple* statement : statements_of(code)) lower(statement, pure);
    free_dominance_info(CDI_DOMINATORS);
    mark_virtual_operands_for_renaming(code);
    return TODO_cleanup_cfg | TODO_update_ssa;
  }
};

}  // namespace

opt_pass* make_flat_pass() { return new FlatPass; }

std::string_view callee_of(gimple* statement) {
  tree callee = is_gimple_call(statement) ? gimple_call_fndecl(statement) : nullptr;
  return callee != nullptr && DECL_NAME(callee) != nullptr ? IDENTIFIER_POINTER(DECL_NAME(callee))
                                                           : "";
}

void replace_value(gimple* statement, tree value) {
  gimple_stmt_iterator at = gsi_for_stmt(statement);
  if (is_gimple_call(statement)) return replace_call_with_value(&at, value);
  gimple_assign_set_rhs_from_tree(&at, value);
  update_stmt(gsi_stmt(at));
}

}  // namespace tarn::plugin
