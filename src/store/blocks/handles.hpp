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
};

// Calls back, on the spot if it can. kDenied if a length is one that its array has never had in
// this history. kConflict if the claim has ended or was forgotten. kBusy, and kNoMajority if the
// catalog doesn't answer.
using CheckHandles = std::function<void(Handles, std::function<void(const Status&)>)>;

}  // namespace tarn::blocks
