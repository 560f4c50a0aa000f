// Where the NaNs that each value of a function may hold have come from.
#pragma once

#include "compiler_plugin/gcc/gcc.hpp"

namespace tarn::plugin {

// An operand of a statement.
struct Use {
  gimple* statement = nullptr;
  tree* place = nullptr;
  edge way = nullptr;  // By which it comes, if the statement joins several.

  tree value() const { return *place; }
};

// Whether it is a floating-point number, or a vector or complex number of them.
bool is_real(tree value);
// Whether both are made of floating-point numbers of one type.
bool are_alike(tree one, tree other);
bool is_arithmetic(gimple* statement);
// The mask of arithmetic that is done only in some lanes, or null.
tree mask_of(gimple* statement);
bool is_tarns(gimple* statement);  // Whether it comes from one of our headers.
tree result_of(gimple* statement);
std::vector<Use> operands_of(gimple* statement);
// The operands whose bits may become the statement's result as they are.
std::vector<Use> copied_by(gimple* statement);
std::vector<gimple*> statements_of(function* code);
tree standard_nan(tree type);

class Origins {
 public:
  explicit Origins(function* code);

  // Such a NaN's bits depend on how the code was compiled.
  bool may_be_computed(const Use& use) const { return (of(use) & kComputed) != 0; }
  // Such a NaN is the program's own data, and must keep its bits.
  bool may_be_given(const Use& use) const { return (of(use) & kGiven) != 0; }
  // One that has only had its sign changed may be a signalling one.
  bool may_signal(const Use& use) const { return (of(use) & kSignalling) != 0; }

 private:
  static constexpr unsigned kComputed = 1, kGiven = 2, kSignalling = 4;

  unsigned of(const Use& use) const;
  unsigned of_result(gimple* statement) const;

  std::vector<unsigned> by_name_;
};

}  // namespace tarn::plugin
