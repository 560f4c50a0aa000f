// Finds a body that g++ would never finish compiling.
//
// Each version of a body has all that it calls inlined, which is exponential in a deep tree of
// calls, and no option bounds that. But g++ can report each call as it inlines it.
#pragma once

#include <absl/strings/string_view.h>

#include <set>
#include <string>

namespace tarn::cli::compiler {

class InliningWatch {
 public:
  static constexpr const char* kReportingOption = "-fopt-info-inline-optimized";
  // With these, each function has what it calls inlined until it has reached a certain size.
  static constexpr const char* kBoundingOptions =
      "-DTARN_BOUNDED_INLINING --param=early-inlining-insns=1000000 "
      "--param=large-stack-frame=1000000 --param=large-function-insns=5000 "
      "--param=large-function-growth=0";

  // Takes the reports out of the compiler's messages so far. False once it is too deep.
  bool take(std::string& messages);
  bool is_too_deep() const { return is_too_deep_; }

 private:
  bool read_report(absl::string_view line);  // False if it is some other message.

  std::size_t seen_ = 0;
  std::set<std::string> inlined_;  // Since g++ last began to flatten a function.
  int calls_ = 0;
  bool is_too_deep_ = false;
};

}  // namespace tarn::cli::compiler
