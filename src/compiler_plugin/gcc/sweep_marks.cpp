#include "compiler_plugin/gcc/sweep_marks.hpp"

namespace tarn::plugin {

Mark mark_of(gimple* statement) {
  auto* const assembly = dyn_cast<gasm*>(statement);
  const std::string_view text = assembly != nullptr ? gimple_asm_string(assembly) : "";
  if (text == "# tarn: neighbour") return Mark::kNeighbour;
  if (text == "# tarn: result") return Mark::kResult;
  return text == "# tarn: verdict" ? Mark::kVerdict : Mark::kNone;
}

void remove_marks(function* code, bool results_are_unguarded) {
  for (gimple* statement : statements_of(code)) {
    const Mark mark = mark_of(statement);
    if (mark == Mark::kNone || TREE_CODE(result_of(statement)) != SSA_NAME) continue;
    tree result = result_of(statement);
    tree value = mark == Mark::kVerdict
                     ? constant_boolean_node(results_are_unguarded, TREE_TYPE(result))
                     : operands_of(statement).front().value();
    gimple_stmt_iterator at = gsi_for_stmt(statement);
    gsi_replace(&at, gimple_build_assign(result, value), false);
  }
}

}  // namespace tarn::plugin
