// The named transactions whose writes a group holds. Each group goes back by itself in an accepted
// loss, so a name's record in one says nothing of the writes in another. A receipt lies in the same
// log as its writes, and is lost exactly when they are.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/ids.hpp"
#include "base/wire.hpp"

namespace tarn::blocks {

class Receipts {
 public:
  static constexpr std::uint32_t kSinceFormat = 4;

  using Key = std::uint64_t;
  using Keys = std::map<ArrayId, std::set<Key>>;
  // No step's, but it goes wherever they do. An array gets it when it is accepted after a loss, as
  // a step that is wholly lost can't be told from a new one.
  static constexpr Key kAcceptedLoss = 1;
  // Empty for an empty name.
  static std::optional<Key> key_of(const std::string& name);

  void add(ArrayId array, Key name, LogIndex index) { arrays_[array][name] = {index}; }
  // Some block of the array has gone back to what it was at `index`.
  void spoil_after(ArrayId array, LogIndex index);
  void erase(ArrayId array, Key name) {
    if (arrays_.contains(array)) arrays_.at(array).erase(name);
  }
  void drop(ArrayId array) { arrays_.erase(array); }
  void copy(ArrayId original, ArrayId clone) {
    if (arrays_.contains(original)) arrays_[clone] = arrays_.at(original);
  }
  void hand_on(ArrayId array, ArrayId heir) {
    if (const auto kept = arrays_.extract(array)) arrays_[heir] = std::move(kept.mapped());
  }

  // Empty if there is no receipt, and otherwise whether its writes are all there.
  std::optional<bool> find(ArrayId array, Key name) const;
  // Whether any array has one.
  bool contains(Key name) const;
  std::vector<Key> keys_of(ArrayId array) const;
  Keys keys_at(const std::function<LogIndex(ArrayId)>& index_for) const;

  TARN_FIELDS(arrays_)

 private:
  struct Receipt {
    LogIndex index = 0;
    bool is_whole = true;
    TARN_FIELDS(index, is_whole)
  };

  std::map<ArrayId, std::map<Key, Receipt>> arrays_;
};

}  // namespace tarn::blocks
