// The names that arrays have had, by which a named step can tell that its array was replaced.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/ids.hpp"
#include "base/wire.hpp"

namespace tarn::catalog {

class FormerNames {
 public:
  void add(ArrayId array, const std::string& name) {
    if (bytes_ + name.size() > kMostBytes) return;
    std::vector<std::string>& names = names_[array];
    names.push_back(name);
    bytes_ += name.size();
    if (names.size() <= kMostForArray) return;
    bytes_ -= names.front().size();
    names.erase(names.begin());
  }

  void forget(ArrayId array) {
    for (const std::string& name : of(array)) bytes_ -= name.size();
    names_.erase(array);
  }

  // Oldest first.
  std::vector<std::string> of(ArrayId array) const {
    const auto found = names_.find(array);
    return found == names_.end() ? std::vector<std::string>{} : found->second;
  }

  TARN_FIELDS(names_, bytes_)

 private:
  static constexpr std::size_t kMostForArray = 16;
  static constexpr std::uint64_t kMostBytes = std::uint64_t{16} << 20;

  std::map<ArrayId, std::vector<std::string>> names_;
  std::uint64_t bytes_ = 0;
};

}  // namespace tarn::catalog
