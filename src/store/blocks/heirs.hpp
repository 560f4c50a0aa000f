// A removed array that is kept gets a new ID, its *heir*, and keeps that if it is undeleted. After
// a loss, a group or the catalog may know it only by an earlier one, and the other must tell it.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "base/ids.hpp"
#include "base/wire.hpp"

namespace tarn::blocks {

class Heirs {
 public:
  static constexpr std::uint32_t kSinceFormat = 6;

  // By each earlier ID of an array that still exists.
  const std::map<ArrayId, ArrayId>& latest() const { return latest_; }
  TARN_FIELDS(latest_)

  void add(ArrayId array, ArrayId heir) {
    std::vector<ArrayId> earlier = take_earlier(array);
    earlier.push_back(array);
    for (const ArrayId id : earlier) {
      if (const auto old = latest_.find(id); old != latest_.end())
        earlier_.erase({old->second, id});
      latest_[id] = heir;
      earlier_.emplace(heir, id);
    }
  }
  void forget(ArrayId array) { take_earlier(array); }

 private:
  std::vector<ArrayId> take_earlier(ArrayId array) {
    if (earlier_.empty())
      for (const auto& [id, heir] : latest_) earlier_.emplace(heir, id);
    std::vector<ArrayId> ids;
    for (auto at = earlier_.lower_bound({array, {}}); at != earlier_.end() && at->first == array;
         at = earlier_.erase(at)) {
      ids.push_back(at->second);
      latest_.erase(at->second);
    }
    return ids;
  }

  std::map<ArrayId, ArrayId> latest_;
  std::set<std::pair<ArrayId, ArrayId>> earlier_;  // The reverse. It is made when first needed.
};

}  // namespace tarn::blocks
