#include "compiler_plugin/gcc/versions.hpp"

#include "compiler_plugin/gcc/flat_pass.hpp"
#include "compiler_plugin/gcc/origins.hpp"

namespace tarn::plugin {
namespace {

bool is_call_of(gimple* statement, std::string_view name) {
  if (callee_of(statement) != name || gimple_call_lhs(statement) == nullptr) return false;
  tree scope = DECL_CONTEXT(gimple_call_fndecl(statement));
  for (const char* expected : {"detail", "tarn"}) {
    if (scope == nullptr || TREE_CODE(scope) != NAMESPACE_DECL || DECL_NAME(scope) == nullptr ||
        !id_equal(DECL_NAME(scope), expected))
      return false;
    scope = DECL_CONTEXT(scope);
  }
  return true;
}

// What follows `if (!stated_fact(version)) __builtin_unreachable()`, if the call is that one.
basic_block after_statement_of_fact(gimple* call) {
  if (!is_call_of(call, "stated_fact") || TREE_CODE(gimple_call_arg(call, 0)) != INTEGER_CST)
    return nullptr;
  auto* const test = safe_dyn_cast<gcond*>(last_stmt(gimple_bb(call)));
  if (test == nullptr || gimple_cond_code(test) != NE_EXPR ||
      gimple_cond_lhs(test) != gimple_call_lhs(call) || !integer_zerop(gimple_cond_rhs(test)))
    return nullptr;
  edge yes = nullptr, no = nullptr;
  extract_true_false_edges_from_block(gimple_bb(test), &yes, &no);
  return gimple_seq_unreachable_p(bb_seq(no->dest)) && single_pred_p(yes->dest) ? yes->dest
                                                                                : nullptr;
}

constexpr pass_data kVersions{
    .type = GIMPLE_PASS, .name = "versions", .properties_required = PROP_cfg | PROP_ssa};

// The version's own statement stays, for any access that is inlined later.
class VersionsPass : public gimple_opt_pass {
 public:
  VersionsPass() : gimple_opt_pass(kVersions, g) {}

  // Otherwise g++ would not find it, and an access would keep its general form.
  bool gate(function* code) override {
    return optimize >= 2 && flag_tree_fre &&
           lookup_attribute("flatten", DECL_ATTRIBUTES(code->decl)) != nullptr;
  }

  unsigned execute(function* code) override {
    const std::vector<gimple*> statements = statements_of(code);
    const auto stated = std::ranges::find_if(statements, after_statement_of_fact);
    if (stated == statements.end()) return 0;
    basic_block known_from = after_statement_of_fact(*stated);
    tree version = gimple_call_arg(*stated, 0);
    calculate_dominance_info(CDI_DOMINATORS);
    for (gimple* statement : statements) {
      if (!dominated_by_p(CDI_DOMINATORS, gimple_bb(statement), known_from)) continue;
      if (is_call_of(statement, "unstated_fact")) {
        replace_value(statement, boolean_false_node);
      } else if (is_call_of(statement, "stated_fact")) {
        tree asked = gimple_call_arg(statement, 0);
        if (TREE_CODE(asked) != INTEGER_CST) continue;
        replace_value(statement,
                      tree_int_cst_equal(asked, version) ? boolean_true_node : boolean_false_node);
      }
    }
    return TODO_cleanup_cfg;
  }
};

}  // namespace

opt_pass* make_versions_pass() { return new VersionsPass; }

}  // namespace tarn::plugin
