// Chooses which of the caller's own arguments a body gets in the program.
//
// An argument keeps the value that it had at the loop's call. So one that the body could also reach
// by name, and change, is lent only if the body is known to keep a pointer.
#pragma once

#include <vector>

#include "tarn/detail/lent_arguments.hpp"

namespace tarn::library {

// It lives while the body runs.
class Loan {
 public:
  explicit Loan(bool keeps_pointer);
  Loan(const Loan&) = delete;
  ~Loan() { detail::lent_arguments = nullptr; }

  bool is_unchanged() const { return contents() == before_; }

 private:
  std::vector<std::byte> contents() const;

  const detail::CallersArguments* const given_ = detail::callers_arguments;
  std::vector<const void*> places_;
  std::vector<std::byte> before_;
};

}  // namespace tarn::library
