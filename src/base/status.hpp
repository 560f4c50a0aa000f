// Faults as values. The library turns them into exceptions at its edge.
#pragma once

#include <fmt/core.h>

#include <functional>
#include <string>
#include <variant>

#include "base/check.hpp"
#include "base/wire.hpp"

namespace tarn {

// A code exists only if some caller reacts to it. Values are stored and sent, so they never change.
enum class Code : std::uint8_t {
  kOk = 0,
  kInvalid = 1,  // The request is wrong, and always will be.
  kNotFound = 2,
  kExists = 3,          // A name is taken, or a named call was already applied.
  kDenied = 4,          // A wrong key, another version, or another user's array.
  kUnreachable = 5,     // No reply came. The request may or may not have been served.
  kNotLeader = 6,       // Ask another replica.
  kNoMajority = 7,      // The deadline passed, and nothing was written.
  kOutcomeUnknown = 8,  // The deadline passed, and a write may still take effect.
  kBusy = 9,            // A lock, a prepared transaction or a full queue is in the way. Try again.
  kConflict = 10,       // Something that was read has changed. Nothing was written.
  kSnapshotLost = 11,   // The versions asked for have been collected.
  kExpired = 12,        // The caller's session is too old to be told from a new one.
  kNoSpace = 13,
  kCorrupt = 14,
  kIo = 15,
  kNoWorker = 16,     // The program has no worker on that node, or it has ended.
  kBodyFailed = 17,   // A user's body threw, crashed or indexed out of bounds.
  kLimit = 18,        // A stated limit was passed.
  kGaveWay = 19,      // Waiting might deadlock. Let go of what is held, and start again.
  kOtherTables = 20,  // A worker's static initialisers gave other results. Send them.
  kCannotSpill = 21,  // A worker's disk failed it. Another node's may not.
  kNeedsSerial = 22,  // A body's iterations depend on one another. Run them one by one.
  kInitialises = 23,  // A body has reached the initialiser of a static. Rehearse its loop.
  // A body has used the system libraries that the message names, with a / between. Send their
  // state.
  kNeedsLibraries = 24,
  kRuledOut = 25,      // A call of this name has been settled as not applied, so none ever will be.
  kSplit = 27,         // The group has given its blocks to newer ones. Nothing was written.
  kRunsInCaller = 30,  // A serial loop can't be divided among workers. Run it in the program.
};

// Tells apart faults of one code, for the few callers that care. No code looks at a message's text.
// Values are stored and sent, so they never change.
enum class Reason : std::uint8_t {
  kNone = 0,
  // kNoWorker has one of these three, unless somebody else ended the worker.
  kOwnFailure = 1,      // It exited, crashed, or took too much of something.
  kUnexplainedEnd = 2,  // Its sockets closed before its node knew why.
  kCancelled = 3,       // By `tarn cancel`.
  kRefusesConnection = 4,
  kOtherCopy = 5,     // The node serves another copy of the cluster's folder.
  kUnknownArray = 6,  // The catalog has been founded again or gone back since it was opened.
  kNoRoomToWait = 7,
  kDeadHandle = 8,
  kStrayed = 9,  // Outside the snapshot.
  kWorkersKeepEnding = 10,
  kMustBeSerial = 11,       // Which this form of the loop can't be.
  kUsedCallersMemory = 12,  // That had not travelled.
  kCannotRehearse = 13,     // The iteration that initialises a static can't be tried twice.
  kStaticsChanged = 14,     // By another thread, while the loop ran.
  kWorkersReplaced = 15,    // By the program, after a body of any of its threads had spoilt them.
  kDiskIsFull = 20,         // With kCannotSpill: room that is made on it would help.
  kCannotStart = 24,        // With any code: a node could not start a worker. Another may.
};

struct [[nodiscard]] Status {
  Code code = Code::kOk;
  std::string message;  // What failed, why, what state the data is in, and what to do.
  Reason reason = Reason::kNone;
  std::string subject;  // The call whose outcome is unknown, or the node that leads instead.

  bool ok() const { return code == Code::kOk; }

  // One with no reason or subject has the same bytes in every release. The catalog has stored such
  // bytes, and a node refuses a program of another release with them.
  void write_to(wire::Writer& writer) const;
  void read_from(wire::Reader& reader);
};

template <class... Args>
Status fault(Code code, fmt::format_string<Args...> format, Args&&... args) {
  return {code, fmt::format(format, std::forward<Args>(args)...)};
}

template <class... Args>
Status fault(Code code, Reason reason, fmt::format_string<Args...> format, Args&&... args) {
  return {code, fmt::format(format, std::forward<Args>(args)...), reason};
}

// The same fault, with another message.
template <class... Args>
Status reworded(Status status, fmt::format_string<Args...> format, Args&&... args) {
  status.message = fmt::format(format, std::forward<Args>(args)...);
  return status;
}

// A value, or the fault that took its place.
template <class T>
class [[nodiscard]] Result {
 public:
  Result(T value) : state_(std::move(value)) {}        // NOLINT(google-explicit-constructor)
  Result(Status status) : state_(std::move(status)) {  // NOLINT(google-explicit-constructor)
    TARN_CHECK(code() != Code::kOk);
  }

  bool ok() const { return state_.index() == 0; }
  Code code() const { return ok() ? Code::kOk : std::get<1>(state_).code; }
  Status status() const { return ok() ? Status{} : std::get<1>(state_); }

  T& operator*() { return std::get<0>(state_); }
  const T& operator*() const { return std::get<0>(state_); }
  T* operator->() { return &**this; }
  const T* operator->() const { return &**this; }

 private:
  std::variant<T, Status> state_;
};

// The value of an operation that has none.
struct Nothing {
  TARN_FIELDS()
};

// Called exactly once, when an asynchronous operation ends.
template <class T = Nothing>
using Done = std::function<void(Result<T>)>;

}  // namespace tarn
