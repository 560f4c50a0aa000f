// The messages about an array's receipts. They have the faults that protocol.hpp lists, and kSplit.
// docs/internals/named-steps.md says how they combine.
#pragma once

#include "net/transport.hpp"
#include "store/blocks/receipts.hpp"

namespace tarn::blocks {

// Gives what keeps a step of this name from running on the arrays.
// kBusy: a transaction of that name is prepared.
struct FindReceipts {
  static constexpr net::Method kMethod = 380;
  static constexpr net::Lane kLane = net::Lane::kControl;
  struct Reply {
    std::set<ArrayId> holders;   // They have its receipt.
    std::set<ArrayId> accepted;  // They have Receipts::kAcceptedLoss.
    std::set<ArrayId> undone;    // They have Receipts::kUndone.
    std::set<ArrayId> perhaps_undone;
    std::set<ArrayId> being_restored;
    TARN_FIELDS(holders, accepted, undone, perhaps_undone, being_restored)
  };
  GroupId group{};
  std::string name;
  std::vector<ArrayId> arrays;
  TARN_FIELDS(group, name, arrays)
};

// Gives the receipts that an array had at an index, once no prepared transaction writes it. It
// leaves out those of extensions. kNotFound.
struct ReadReceipts {
  static constexpr net::Method kMethod = 381;
  static constexpr net::Lane kLane = net::Lane::kBulk;
  using Reply = std::vector<Receipts::Key>;
  GroupId group{};
  ArrayId array{};
  LogIndex at = UINT64_MAX;
  TARN_FIELDS(group, array, at)
};

// Gives an array these receipts. kNotFound.
struct AddReceipts {
  static constexpr net::Method kMethod = 375;
  static constexpr net::Lane kLane = net::Lane::kBulk;
  static constexpr std::size_t kMostKeys = std::size_t{1} << 14;
  using Reply = Nothing;
  GroupId group{};
  ArrayId array{};
  std::vector<Receipts::Key> keys;
  TARN_FIELDS(group, array, keys)
};

// Takes from an array the receipts from Receipts::kAcceptedLoss to kBeingRestored. kNotFound.
struct ResumeSteps {
  static constexpr net::Method kMethod = 382;
  static constexpr net::Lane kLane = net::Lane::kControl;
  using Reply = Nothing;
  GroupId group{};
  ArrayId array{};
  bool only_from_restore = false;  // Takes only the last of those.
  TARN_FIELDS(group, array, only_from_restore)
};

}  // namespace tarn::blocks
