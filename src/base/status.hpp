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
  kRuledOut = 25,  // A call of this name has been settled as not applied, so none ever will be.
};

struct [[nodiscard]] Status {
  Code code = Code::kOk;
  std::string message;  // What failed, why, what state the data is in, and what to do.
  TARN_FIELDS(code, message)

  bool ok() const { return code == Code::kOk; }
};

template <class... Args>
Status fault(Code code, fmt::format_string<Args...> format, Args&&... args) {
  return {code, fmt::format(format, std::forward<Args>(args)...)};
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
