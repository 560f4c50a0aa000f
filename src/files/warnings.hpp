// What an import tells its user without failing.
#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <mutex>
#include <string>
#include <vector>

namespace tarn::files {

// Holds each text once. Any thread may use it.
class Warnings {
 public:
  template <class... Arguments>
  void add(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    std::string text = fmt::format(format, std::forward<Arguments>(arguments)...);
    const std::lock_guard lock(mutex_);
    if (std::ranges::count(texts_, text) == 0) texts_.push_back(std::move(text));
  }

  std::vector<std::string> texts() const {
    const std::lock_guard lock(mutex_);
    return texts_;
  }

 private:
  mutable std::mutex mutex_;
  std::vector<std::string> texts_;
};

}  // namespace tarn::files
