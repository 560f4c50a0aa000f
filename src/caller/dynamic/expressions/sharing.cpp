#include "caller/dynamic/expressions/sharing.hpp"

#include <algorithm>
#include <map>

namespace tarn::dynamic {
namespace {

// Lists the reductions that are reached through operations alone, as often as they are.
void find_reductions(const Expression& node, std::vector<Expression>& found) {
  if (node->kind == Node::Kind::kReduction) found.push_back(node);
  if (node->kind != Node::Kind::kOperation) return;
  for (const Expression& input : node->inputs) find_reductions(input, found);
}

// `top` is evaluated at indices of its own, and all the operations under it at the same ones.
Expression shared_under(const Expression& top) {
  std::vector<Expression> found;
  find_reductions(top, found);
  Expression result = top;
  for (auto one = found.begin(); one != found.end(); ++one)
    if (std::count(found.begin(), one, *one) == 1) result = sharing(*one, result);
  return result;
}

}  // namespace

Expression with_sharing(const Expression& root) {
  std::map<Expression, Expression> changed;
  for (const Expression& node : nodes_of(root)) {
    std::vector<Expression> inputs = node->inputs;
    for (Expression& input : inputs) {
      input = changed.at(input);
      if (node->kind != Node::Kind::kOperation) input = shared_under(input);
    }
    changed[node] = inputs == node->inputs ? node : with_inputs(*node, inputs);
  }
  return shared_under(changed.at(root));
}

}  // namespace tarn::dynamic
