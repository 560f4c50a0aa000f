// Why a try ended without a result.
#pragma once

#include "base/status.hpp"

namespace tarn::recovery {

enum class Cause : std::uint8_t {
  kFinal,  // Another try would end the same way, or might apply a write twice.

  // Faults of the cluster.
  kNodeSilent,
  kHeldUp,           // By a node that answers.
  kCannotStart,      // A worker.
  kWorkerKilled,     // Or its node has restarted, or lost the program's connection.
  kWorkerFailed,     // By its own doing.
  kWorkerVanished,   // Before its node knew why.
  kWorkersReplaced,  // For the sake of another thread's loop.
  kBusy,
  kSnapshotLost,
  kOutage,  // The store has waited for a majority in vain.

  // Of the step.
  kConflict,
  kStrayed,
  kTooLarge,
  kCannotSpill,
  kNoSpace,

  // Of the body.
  kNeedsSerial,
  kNeedsCaller,
  kOtherTables,
  kNeedsLibraries,
  kUsedCallersMemory,
  kCutShort,  // An iteration failed or overran, and lower ones had not ended.
  kOverrun,
  kInitialises,
  kRehearsed,
  kStaticsChanged,
};

Cause cause_of(const Status& fault);
// One word for scripts, as TARN_REPORT shows it.
const char* name_of(Cause cause);

}  // namespace tarn::recovery
