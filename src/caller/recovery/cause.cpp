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

const char* name_of(Cause cause) {
  // clang-format off
  switch (cause) {
    case Cause::kFinal: return "error";
    case Cause::kNodeSilent: return "silent-node";
    case Cause::kHeldUp: return "slow-node";
    case Cause::kCannotStart: return "no-worker";
    case Cause::kWorkerKilled: return "worker-killed";
    case Cause::kWorkerFailed: return "worker-failed";
    case Cause::kWorkerVanished: return "worker-vanished";
    case Cause::kWorkersReplaced: return "workers-replaced";
    case Cause::kBusy: return "worker-busy";
    case Cause::kSnapshotLost: return "snapshot-lost";
    case Cause::kOutage: return "outage";
    case Cause::kConflict: return "conflict";
    case Cause::kStrayed: return "more-groups";
    case Cause::kTooLarge: return "memory-full";
    case Cause::kCannotSpill: return "cannot-spill";
    case Cause::kNoSpace: return "disk-full";
    case Cause::kNeedsSerial: return "serial";
    case Cause::kNeedsCaller: return "runs-in-program";
    case Cause::kOtherTables: return "tables";
    case Cause::kNeedsLibraries: return "libraries";
    case Cause::kUsedCallersMemory: return "callers-memory";
    case Cause::kCutShort: return "cut-short";
    case Cause::kOverrun: return "long-iteration";
    case Cause::kInitialises: return "initialiser";
    case Cause::kRehearsed: return "rehearsal";
    case Cause::kStaticsChanged: return "statics-changed";
  }
  // clang-format on
  return "";
}

}  // namespace tarn::recovery
