// What the callers of a fault test sent and got back, as a folder of files.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/os/file.hpp"
#include "history/history.hpp"

namespace tarn::faults {

using history::Instant;

// Nanoseconds of CLOCK_MONOTONIC, so all who write one record must be on one machine.
Instant now();

// A value that a transaction saves along with its other writes, and that nothing else writes. It
// shows whether a transaction whose caller died was applied, which `settle` can't without its ID.
using Receipt = std::uint64_t;

// Written before an operation is sent, and again when it ends.
struct Attempt {
  std::uint64_t number = 0;  // Unique in the record.
  history::Operation operation;
  std::uint32_t caller = 0;
  std::string call;          // What `settle` takes, if that is known.
  bool has_receipt = false;  // Its number is then its receipt.
  bool conflict = false;     // It threw Conflict. That is also an error unless it was entitled to.
  std::string error;         // What it threw that only an outage can excuse.
  std::string wrong;         // What it did that nothing can excuse.
  std::string context;       // For reports: the work that led up to it.
  TARN_FIELDS(number, operation, caller, call, has_receipt, conflict, error, wrong, context)
};

struct Settled {
  std::string call;
  history::Settlement settlement;
  TARN_FIELDS(call, settlement)
};

struct Sighting {
  Receipt receipt = 0;
  Instant at = 0;
  TARN_FIELDS(receipt, at)
};

// Every call has been settled, and every cell and receipt read, after the last writer ended.
struct Audited {
  Instant at = 0;
  TARN_FIELDS(at)
};

// A time in which some group may have lacked a majority of caught-up replicas.
struct Outage {
  Instant from = 0;
  Instant to = 0;
  bool total = false;  // No group had one, so nothing may be answered.
  bool disks_full = false;
  TARN_FIELDS(from, to, total, disks_full)
};

// A time in which a caller was paused or cut off, and so may have lost its locks.
struct Silence {
  std::uint32_t caller = 0;
  Instant from = 0;
  Instant to = 0;
  TARN_FIELDS(caller, from, to)
};

using Entry = std::variant<Attempt, Settled, Sighting, Audited, Outage, Silence>;

// Adds a file to a record. Safe from any thread. An entry outlives the process once add() returns.
class Recorder {
 public:
  Recorder(const std::filesystem::path& folder, const std::string& name);
  void add(const Entry& entry) const;

 private:
  os::Descriptor file_;
};

struct Record {
  std::vector<Attempt> attempts;  // The last entry of each.
  std::vector<Settled> settled;
  std::vector<Sighting> sightings;
  std::vector<Outage> outages;
  std::vector<Silence> silences;
  std::optional<Audited> audited;
};

Record read_record(const std::filesystem::path& folder);

}  // namespace tarn::faults
