#include "compiler_plugin/gcc/element_sizes.hpp"

namespace tarn::plugin {
namespace {

bool has_name(tree declaration, const char* name) {
  return declaration != NULL_TREE && DECL_P(declaration) && DECL_NAME(declaration) != NULL_TREE &&
         id_equal(DECL_NAME(declaration), name);
}

bool is_element(tree type) {
  if (type == NULL_TREE || TREE_CODE(type) != RECORD_TYPE) return false;
  tree name = TYPE_NAME(TYPE_MAIN_VARIANT(type));
  return has_name(name, "Element") && has_name(DECL_CONTEXT(name), "tarn");
}

tree check_size(tree* place, int* /*goes_deeper*/, void* /*data*/) {
  tree size = *place;
  // The flag marks the size of a type, which generic code may well need.
  if (TREE_CODE(size) == SIZEOF_EXPR && !TREE_LANG_FLAG_0(size) && !TYPE_P(TREE_OPERAND(size, 0)) &&
      is_element(TREE_TYPE(TREE_OPERAND(size, 0))))
    error_at(EXPR_LOC_OR_LOC(size, input_location),
             "this is the size of a stand-in for the element, not of its value. Write %qs",
             "sizeof(+a(i))");
  return NULL_TREE;
}

}  // namespace

void refuse_sizes_of_elements(tree function) {
  if (DECL_IN_SYSTEM_HEADER(function)) return;
  walk_tree_without_duplicates(&DECL_SAVED_TREE(function), check_size, nullptr);
}

}  // namespace tarn::plugin
