// The named arrays: one part of the catalog's replicated state.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "store/catalog/protocol.hpp"

namespace tarn::catalog {

// Who asked for an edit, and when, by the leader's clock.
struct Origin {
  std::string user;  // Empty for the operator.
  std::uint32_t now_s = 0;
  TARN_FIELDS(user, now_s)
};

// Edits must have passed check_edit().
class Directory {
 public:
  Outcome create(ArrayInfo array, const Origin& origin);
  Outcome remove(const std::string& name, const Origin& origin);
  Outcome rename(const std::string& from, const std::string& to, const Origin& origin);
  Status set_attributes(const SetAttributes& change, const Origin& origin);
  // Gives the right that the user had before. They may read the array's coordinates for as long as
  // some array that has those is shared with them.
  Result<Right> share(const Share& share, const Origin& origin);

  // `user` is empty for the operator.
  Result<ArrayInfo> open(const std::string& name, const std::string& user) const;
  Result<std::vector<ArrayInfo>> list(const std::string& prefix, const std::string& user) const;
  Grant grant_of(ArrayId array) const;
  // kNoSpace if the user's arrays and `array` together would pass the quota.
  Status check_quota(const ArrayInfo& array, const std::string& user, std::uint64_t quota) const;

  // The arrays that have been removed, and that some group may still hold.
  const std::set<ArrayId>& dropping() const { return dropping_; }
  void mark_dropped(ArrayId array) {
    dropping_.erase(array);
    grants_.erase(array);
  }

  // The pending arrays whose time is up: see limits.hpp.
  std::vector<std::string> abandoned(std::uint32_t now_s) const;
  // kInvalid if `name` holds the coordinates of some array, whoever owns that.
  Status check_unused(const std::string& name) const;
  // The arrays of coordinates that no array has had for a day. It looks at every array.
  std::vector<std::string> unused_coordinates(std::uint32_t now_s) const;

  TARN_FIELDS(entries_, grants_, dropping_, last_id_, bytes_)

 private:
  struct Entry {
    ArrayInfo array;
    std::uint32_t named_s = 0;
    TARN_FIELDS(array, named_s)
  };

  Status check_owned(const std::string& name, const Origin& origin) const;
  // Null unless its owner keeps them in an array of their own.
  const ArrayInfo* coordinates_of(const ArrayInfo& array) const;
  void note_use(const ArrayInfo& array, const Origin& origin);
  ArrayInfo with_shares(ArrayInfo array) const;
  void insert(ArrayInfo array, const Origin& origin);
  ArrayInfo extract(const std::string& name);

  std::map<std::string, Entry> entries_;
  std::map<ArrayId, Grant> grants_;  // Of the named arrays, and of those that are being dropped.
  std::set<ArrayId> dropping_;
  std::uint64_t last_id_ = 0;
  std::uint64_t bytes_ = 0;
};

}  // namespace tarn::catalog
