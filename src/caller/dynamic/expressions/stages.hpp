// The loops of one computation, and the arrays between them. Those are never saved, and each is
// used again once nothing more will read it.
#pragma once

#include <list>

#include "caller/dynamic/expressions/compute.hpp"
#include "caller/library/transient_arrays.hpp"

namespace tarn::dynamic {

class Stages {
 public:
  // Overwrites the target with the expression's values, or with something made of them.
  using Work = std::function<void(const Expression& values, const Array& target)>;

  // An array that one stage will write, for later ones to read.
  Array intermediate(ElementType type, const detail::AnyDomain& domain) {
    return {intermediates_.emplace_back(type, domain).handle(), type};
  }
  void add(Expression values, const Array& target, Work work) {
    stages_.push_back({std::move(values), target, std::move(work)});
  }
  std::size_t size() const { return stages_.size(); }

  // Once all have been added, and before the step begins.
  void share_intermediates();
  void run(const Checkpoint& checkpoint) const;

 private:
  struct Stage {
    Expression values;
    Array target;
    Work work;
  };

  std::vector<Stage> stages_;
  std::list<library::TransientArray> intermediates_;
};

}  // namespace tarn::dynamic
