// Who may use an array.
#pragma once

#include <algorithm>
#include <string>

#include "store/blocks/clones.hpp"
#include "store/catalog/records.hpp"

namespace tarn::catalog {

// The default lets nobody in but the operator.
struct Grant {
  std::string owner;  // Empty for the operator. A user ceases to be it only for coordinates.
  Shares shares;
  bool dropped = false;       // Every group has dropped the array.
  blocks::Original original;  // While it is an unfinished copy.
  TARN_FIELDS(owner, shares, dropped, original)

  Right right_of(const std::string& user) const {
    if (user.empty() || user == owner) return Right::write;
    return std::max(shared_with(user), shared_with(kEverybody));
  }

  void share_with(const std::string& user, Right right) {
    shares[user] = right;
    if (right == Right::none) shares.erase(user);
  }

  // Lets in whoever could use the array that this one replaces.
  void inherit(const Grant& old) {
    shares = old.shares;
    if (old.owner != owner && !old.owner.empty()) share_with(old.owner, Right::write);
  }

  Right shared_with(const std::string& user) const {
    const auto found = shares.find(user);
    return found == shares.end() ? Right::none : found->second;
  }
};

inline std::string name_of_user(const std::string& user) {
  return user.empty() ? "the operator" : user;
}

}  // namespace tarn::catalog
