// Code that runs before a row, and finds the indices for which some conditions all hold.
#pragma once

#include "compiler_plugin/gcc/gcc.hpp"

namespace tarn::plugin {

// base + step * index, modulo 2^64. If the step is 0, the base is the value itself, in its own
// type.
struct Linear {
  static constexpr long kLargestStep = 1 << 16;

  tree base = nullptr;
  long step = 0;
};

// The code has no branch, never traps, and wraps where it overflows.
class RowBounds {
 public:
  RowBounds(tree first, tree end);

  // Adds a statement to the code, and gives its result.
  tree add(gimple* statement);
  tree compute(tree_code code, tree type, tree a, tree b);
  tree as(tree type, tree value) { return gimple_convert(&code_, type, value); }
  tree as_word(tree value) { return as(long_unsigned_type_node, value); }

  void require(tree_code comparison, tree a, tree b);
  // The comparison is <, <=, > or >=, and is made in that type.
  void require_order(tree_code comparison, Linear a, Linear b, tree type);
  // That the value, taken as signed, is one of the type's.
  void require_within(const Linear& value, tree type);
  // That the dividend is not negative, and has one quotient throughout, which this gives.
  tree require_one_quotient(const Linear& dividend, tree divisor);

  // Puts the code before the statement. Gives the first index and the end, which may be lower.
  std::pair<tree, tree> finish(gimple* statement);

 private:
  tree wrapping(tree_code code, tree a, tree b);
  tree small(tree base);
  void require_not_negative(tree base, long step);

  gimple_seq code_ = nullptr;
  tree from_, to_, typical_ = nullptr;
  tree holds_ = boolean_true_node;
};

}  // namespace tarn::plugin
