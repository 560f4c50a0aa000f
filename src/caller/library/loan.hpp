// Gives a body that runs in the program its caller's own arguments.
#pragma once

#include <vector>

#include "tarn/detail/lent_arguments.hpp"

namespace tarn::library {

// It lives while the body runs.
class Loan {
 public:
  Loan() { detail::lent_arguments = given_ != nullptr ? given_->places : nullptr; }
  Loan(const Loan&) = delete;
  ~Loan() { detail::lent_arguments = nullptr; }

  // A body that reaches one by another name could change it, which it couldn't on a worker.
  bool is_unchanged() const { return contents() == before_; }

 private:
  std::vector<std::byte> contents() const {
    return given_ != nullptr ? given_->pack(given_->places) : std::vector<std::byte>();
  }

  const detail::CallersArguments* const given_ = detail::callers_arguments;
  const std::vector<std::byte> before_ = contents();
};

}  // namespace tarn::library
