#include "compiler_plugin/gcc/constants.hpp"

#include "compiler_plugin/gcc/origins.hpp"

namespace tarn::plugin {
namespace {

// A read-only variable. It is weak, so the compiler may not assume its value.
tree variable_for(tree nan) {
  std::array<long, 4> words{};
  real_to_target(words.data(), TREE_REAL_CST_PTR(nan), TYPE_MODE(TREE_TYPE(nan)));
  std::string text = std::string("tarn_nan_") + GET_MODE_NAME(TYPE_MODE(TREE_TYPE(nan)));
  for (const long word : words) text += "_" + std::to_string(static_cast<std::uint32_t>(word));
  tree name = get_identifier(text.c_str());
  varpool_node* known = nullptr;
  FOR_EACH_VARIABLE(known) {
    if (DECL_NAME(known->decl) == name) return known->decl;
  }

  tree variable = build_decl(UNKNOWN_LOCATION, VAR_DECL, name, TYPE_MAIN_VARIANT(TREE_TYPE(nan)));
  TREE_STATIC(variable) = TREE_PUBLIC(variable) = TREE_READONLY(variable) = 1;
  DECL_WEAK(variable) = DECL_ARTIFICIAL(variable) = DECL_IGNORED_P(variable) = 1;
  DECL_VISIBILITY(variable) = VISIBILITY_HIDDEN;
  DECL_INITIAL(variable) = nan;
  SET_DECL_ASSEMBLER_NAME(variable, name);
  varpool_node::add(variable);
  return variable;
}

}  // namespace

void hide_constant_nans(function* code) {
  for (gimple* statement : statements_of(code)) {
    if (is_a<gasm*>(statement)) continue;
    for (const Use& use : operands_of(statement)) {
      tree value = use.value();
      if (TREE_CODE(value) != REAL_CST || !real_isnan(TREE_REAL_CST_PTR(value)) ||
          is_tarns(statement))
        continue;
      tree loaded = create_tmp_reg(TYPE_MAIN_VARIANT(TREE_TYPE(value)));
      gimple_stmt_iterator at = gsi_for_stmt(statement);
      gsi_insert_before(&at, gimple_build_assign(loaded, variable_for(value)), GSI_SAME_STMT);
      *use.place = loaded;
    }
  }
}

void hide_tables_of_nans() {
  const auto find_nan = [](tree* part, int* /*goes_deeper*/, void* /*data*/) {
    return TREE_CODE(*part) == REAL_CST && real_isnan(TREE_REAL_CST_PTR(*part)) ? *part : nullptr;
  };
  varpool_node* table = nullptr;
  FOR_EACH_DEFINED_VARIABLE(table) {
    tree variable = table->decl;
    if (!TREE_READONLY(variable) || DECL_ARTIFICIAL(variable) || table->get_section() != nullptr ||
        walk_tree(&DECL_INITIAL(variable), find_nan, nullptr, nullptr) == nullptr)
      continue;
    TREE_READONLY(variable) = 0;
    table->force_output = true;  // Or it would be found to be read-only after all.
  }
}

}  // namespace tarn::plugin
