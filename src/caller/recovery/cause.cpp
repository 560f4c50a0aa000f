#include "caller/recovery/cause.hpp"

namespace tarn::recovery {

Cause cause_of(const Status& fault) {
  const Reason reason = fault.reason;
  if (reason == Reason::kCannotStart) return Cause::kCannotStart;
  switch (fault.code) {
    case Code::kUnreachable:
      return Cause::kNodeSilent;
    case Code::kNoWorker:
      if (reason == Reason::kOwnFailure) return Cause::kWorkerFailed;
      return reason == Reason::kUnexplainedEnd ? Cause::kWorkerVanished : Cause::kWorkerKilled;
    case Code::kBusy:
      if (reason == Reason::kStaticsChanged) return Cause::kStaticsChanged;
      return reason == Reason::kWorkersReplaced ? Cause::kWorkersReplaced : Cause::kBusy;
    case Code::kSnapshotLost:
    case Code::kExpired:
    case Code::kSplit:
      return Cause::kSnapshotLost;
    case Code::kNoMajority:
      return Cause::kOutage;
    case Code::kConflict:
      return Cause::kConflict;
    case Code::kNotFound:
      return reason == Reason::kStrayed ? Cause::kStrayed : Cause::kFinal;
    case Code::kLimit:
      return Cause::kTooLarge;
    case Code::kCannotSpill:
      return Cause::kCannotSpill;
    case Code::kNoSpace:
      return Cause::kNoSpace;
    case Code::kNeedsSerial:
      return Cause::kNeedsSerial;
    case Code::kRunsInCaller:
      return Cause::kNeedsCaller;
    case Code::kOtherTables:
      return Cause::kOtherTables;
    case Code::kNeedsLibraries:
      return Cause::kNeedsLibraries;
    case Code::kInitialises:
      return Cause::kInitialises;
    default:
      return Cause::kFinal;
  }
}

}  // namespace tarn::recovery
