// Who has locked which arrays in a group.
#pragma once

#include <map>
#include <vector>

#include "store/blocks/access.hpp"

namespace tarn::blocks {

class Locks {
 public:
  // Takes `arrays` in order, up to the first that another holds. Gives whether `id` has them all.
  bool take(const CallId& id, const std::vector<ArrayId>& arrays);
  void release(const CallId& id);
  void drop(ArrayId array) { holders_.erase(array); }

  // Whether another holds an array that `access` writes, or the next that it would lock.
  bool stop(const Access& access) const;
  const std::map<ArrayId, CallId>& holders() const { return holders_; }

  TARN_FIELDS(holders_)

 private:
  std::map<ArrayId, CallId> holders_;
};

}  // namespace tarn::blocks
