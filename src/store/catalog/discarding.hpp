// The one rule for which deleted arrays go before their time.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <string_view>
#include <vector>

#include "base/ids.hpp"

namespace tarn::catalog {

// How much each user holds of whatever has run short.
class Discarding {
 public:
  // Add the oldest first.
  void add_deleted(std::string_view owner, ArrayId array, std::uint64_t amount) {
    users_[owner].arrays.emplace_back(array, amount);
    users_[owner].amount += amount;
    deleted_ += amount;
  }
  // What counts against a user, but can't be discarded here.
  void add_other(std::string_view user, std::uint64_t amount) { users_[user].amount += amount; }

  std::uint64_t deleted() const { return deleted_; }

  // Whoever holds most loses their oldest, until the deleted arrays take no more than `most`. It
  // stops early if that user has none left, so nobody can push out another's few.
  std::vector<ArrayId> discard_down_to(std::uint64_t most) {
    std::vector<ArrayId> chosen;
    while (deleted_ > most) {
      Holder& holder = std::ranges::max_element(users_, {}, [](const auto& item) {
                         return item.second.amount;
                       })->second;
      if (holder.next == holder.arrays.size()) break;
      const auto [array, amount] = holder.arrays[holder.next++];
      chosen.push_back(array);
      holder.amount -= amount;
      deleted_ -= amount;
    }
    return chosen;
  }

 private:
  struct Holder {
    std::uint64_t amount = 0;
    std::vector<std::pair<ArrayId, std::uint64_t>> arrays;
    std::size_t next = 0;
  };

  std::map<std::string_view, Holder> users_;
  std::uint64_t deleted_ = 0;
};

}  // namespace tarn::catalog
