// What a request takes for granted about its arrays, which only the catalog can confirm.
#pragma once

#include <functional>
#include <optional>

#include "base/status.hpp"
#include "store/blocks/records.hpp"

namespace tarn::blocks {

struct Handles {
  HandleLengths lengths;
  struct Claim {
    ArrayId array{};
    CallId transaction;
  };
  std::optional<Claim> claim;  // Of an extension.
  // A quota counts only what an array's description has room for.
  struct Written {
    RangeSet blocks;
    std::uint64_t largest = 0;  // The bytes of elements in any one of them.
  };
  std::string user;  // Who writes. It is empty for the operator, who has no quota.
  GroupId group{};
  std::map<ArrayId, Written> written;

  bool empty() const { return lengths.empty() && !claim && written.empty(); }
};

// Calls back, on the spot if it can. kDenied if a length is one that its array has never had in
// this history. kConflict if the claim has ended or was forgotten. kInvalid for a block that its
// array has no room for. kBusy, and kNoMajority if the catalog doesn't answer.
using CheckHandles = std::function<void(Handles, std::function<void(const Status&)>)>;

}  // namespace tarn::blocks
