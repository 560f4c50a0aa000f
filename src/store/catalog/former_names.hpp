// The names that arrays have had, by which a named step can tell that its array was replaced.
#pragma once

#include <algorithm>
#include <map>
#include <string>
#include <vector>

#include "base/ids.hpp"
#include "base/wire.hpp"

namespace tarn::catalog {

// These stand among an array's former names, for good. No array can really have had them.
inline constexpr const char* kForgottenMark = ".pending/forgotten";  // For its oldest names.
// A restore, or a named Python step, gave it the next real name.
inline constexpr const char* kRestoredMark = ".pending/restored";
inline constexpr const char* kStepsResultMark = ".pending/result";

class FormerNames {
 public:
  static constexpr std::size_t kMostForArray = 16;

  static bool is_mark(const std::string& name) {
    return name == kRestoredMark || name == kForgottenMark || name == kStepsResultMark;
  }

  void add(ArrayId array, const std::string& name) {
    std::vector<std::string>& names = names_[array];
    if (is_mark(name) && std::ranges::count(names, name) > 0) return;
    names.push_back(name);
    while (is_too_long(names)) {
      names.erase(std::ranges::find_if_not(names, is_mark));
      if (std::ranges::count(names, kForgottenMark) == 0)
        names.insert(names.begin(), kForgottenMark);
    }
  }

  // Whether a named Python step gave it the name that it has now.
  bool is_named_by_step(ArrayId array) const {
    std::vector<std::string> names = of(array);
    std::erase(names, kRestoredMark);
    return !names.empty() && names.back() == kStepsResultMark;
  }
  void set_named_by_step(ArrayId array) {
    std::erase(names_[array], kStepsResultMark);
    add(array, kStepsResultMark);
  }

  void forget(ArrayId array) { names_.erase(array); }

  // Oldest first.
  std::vector<std::string> of(ArrayId array) const {
    const auto found = names_.find(array);
    return found == names_.end() ? std::vector<std::string>{} : found->second;
  }

  TARN_FIELDS(names_, unused_)

 private:
  static constexpr std::size_t kMostBytesForArray = 1100;

  static bool is_too_long(const std::vector<std::string>& names) {
    std::size_t bytes = 0;
    for (const std::string& name : names) bytes += name.size();
    return names.size() > kMostForArray || bytes > kMostBytesForArray;
  }

  std::map<ArrayId, std::vector<std::string>> names_;
  std::uint64_t unused_ = 0;  // Formats 4 and 5 kept a total here.
};

}  // namespace tarn::catalog
