// What clients asked of a cluster and were told, and whether that keeps the promises.
//
// The model is a set of cells that start at 0, on which each operation acts at one instant. An
// element operation touches one cell, a snapshot reads many, and a transaction reads and writes
// many. Anything else that must be linearizable, such as a name in the catalog, can be a cell too.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/wire.hpp"

namespace tarn::history {

using Cell = std::uint64_t;
using Value = std::uint64_t;
// From a clock that all clients share, such as one machine's CLOCK_MONOTONIC.
using Instant = std::uint64_t;

struct Access {
  enum class Kind : std::uint8_t {
    kRead,       // The cell held `value`.
    kReadOther,  // The cell held anything but `value`.
    kWrite,
    kAdd,       // Wraps.
    kExchange,  // Writes `value` if the cell holds `expected`, and otherwise does nothing.
  };
  Kind kind = Kind::kRead;
  Cell cell = 0;
  Value value = 0;
  Value expected = 0;
  TARN_FIELDS(kind, cell, value, expected)

  bool changes() const { return kind != Kind::kRead && kind != Kind::kReadOther; }
  // What it leaves in a cell that held `held`.
  Value after(Value held) const {
    if (kind == Kind::kAdd) return held + value;
    return kind == Kind::kWrite || (kind == Kind::kExchange && held == expected) ? value : held;
  }
};

inline Access read(Cell cell, Value value) { return {Access::Kind::kRead, cell, value}; }
inline Access read_other(Cell cell, Value value) { return {Access::Kind::kReadOther, cell, value}; }
inline Access write(Cell cell, Value value) { return {Access::Kind::kWrite, cell, value}; }
inline Access add(Cell cell, Value value) { return {Access::Kind::kAdd, cell, value}; }
inline Access exchange(Cell cell, Value expected, Value value) {
  return {Access::Kind::kExchange, cell, value, expected};
}

enum class Outcome : std::uint8_t {
  kUnknown,  // OutcomeUnknown, or its caller died. It may take effect at any later time, or never.
  kDone,     // It took effect between `began` and `ended`.
  kFailed,   // Any other error. It never takes effect.
};

// An answer from settle.
struct Settlement {
  Instant at = 0;
  bool applied = false;
  TARN_FIELDS(at, applied)
};

// Record one before it is sent, so that it is in the history even if its caller dies.
struct Operation {
  std::string label;  // For reports.
  Instant began = 0;
  Instant ended = 0;
  Outcome outcome = Outcome::kUnknown;
  // In order. Once a fetch_add or compare_exchange has returned a value, put a read of it first.
  std::vector<Access> accesses;
  std::vector<Settlement> settlements;
  TARN_FIELDS(label, began, ended, outcome, accesses, settlements)
};

using History = std::vector<Operation>;

// Explains a violation, or gives nothing if every settlement agrees with its operation's outcome,
// and some serial order of the operations respects real time and explains every read.
//
// That one condition covers linearizable elements, exactly-once calls, atomic and strictly
// serializable transactions, consistent snapshots, and errors that write nothing. End the history
// with a read of every cell, and it also shows that nothing acknowledged was lost.
//
// Checks are sharpest and quickest when written values are unique and unknown outcomes are settled.
// A history with too many orders to search is reported too, and never passes.
std::optional<std::string> find_violation(const History& history);

std::string describe(const Operation& operation);

}  // namespace tarn::history
