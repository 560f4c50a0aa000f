// Entries that only the logs of releases up to 0.5.0 have.
#pragma once

#include "store/blocks/backups.hpp"
#include "store/blocks/receipts.hpp"

namespace tarn::blocks {

// Gives an array these receipts.
struct AddReceipts {
  GroupId group{};
  ArrayId array{};
  std::vector<Receipts::Key> keys;
  TARN_FIELDS(group, array, keys)
};

// Takes Receipts::kAcceptedLoss from an array, unless it is `only_from_restore`.
struct ResumeSteps {
  GroupId group{};
  ArrayId array{};
  bool only_from_restore = false;
  TARN_FIELDS(group, array, only_from_restore)
};

// Records that these transactions were applied.
struct RestoreNames {
  GroupId group{};
  SavedNames names;
  Try::Terms terms;  // Unless it supersedes, it leaves alone any name that is in use.
  TARN_FIELDS(group, names, terms)
};

}  // namespace tarn::blocks
