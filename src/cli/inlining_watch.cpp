#include "cli/inlining_watch.hpp"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>

#include "cli/compiler_arguments.hpp"

namespace tarn::cli::compiler {
namespace {

constexpr int kMostInlinedCalls = 3000;  // See journal/bugs/regex-compile-time.md.

std::pair<absl::string_view, absl::string_view> around(absl::string_view text, const char* word) {
  return absl::StrSplit(text, word);
}

// Each inlined copy of a function has a number of its own.
std::string without_number(absl::string_view function) {
  return std::string(function.substr(0, function.rfind('/')));
}

// Only FILE:LINE:COLUMN may come before the word, which an error or a line of source can hold too.
bool is_report(absl::string_view line) {
  const std::size_t end = line.find(": optimized: ");
  if (end == absl::string_view::npos) return absl::StartsWith(line, "optimized: ");
  const std::string place(line.substr(0, end));
  return fits(place, "*:*[0-9]:*[0-9]") && !fits(place, "*[0-9]:[!0-9]* *|*");
}

}  // namespace

bool InliningWatch::take(std::string& messages) {
  for (std::size_t end = 0; (end = messages.find('\n', seen_)) != std::string::npos;) {
    if (read_report(absl::string_view(messages).substr(seen_, end - seen_))) {
      messages.erase(seen_, end + 1 - seen_);
    } else {
      seen_ = end + 1;
    }
  }
  return !is_too_deep_;
}

bool InliningWatch::read_report(absl::string_view line) {
  if (absl::StartsWith(line, "Flattening ")) {
    inlined_.clear();
    calls_ = 0;
    return true;
  }
  if (!is_report(line)) return false;
  const auto [callee, caller] = around(around(line, " Inlining ").second, " into ");
  if (callee.empty()) return true;
  // Only flattening goes on into a function that has itself been inlined.
  if (inlined_.contains(without_number(caller))) is_too_deep_ |= ++calls_ > kMostInlinedCalls;
  inlined_.insert(without_number(callee));
  return true;
}

}  // namespace tarn::cli::compiler
