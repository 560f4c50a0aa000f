// What a group remembers of calls, so that each takes effect exactly once.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "store/blocks/entries.hpp"
#include "store/blocks/session_table.hpp"

namespace tarn::blocks {

// How a call ended in this group. The values are stored, so they never change.
enum class Fate : std::uint8_t {
  kApplied = 0,
  kAborted = 1,
  kArrayDropped = 2,
  kNameTaken = 3,
  kNameRuledOut = 4,
  kForgotten = 5,  // Never stored. The call may have had any other fate.
  kUnmatched = 6,  // An exchange found another value, and so wrote nothing.
};

struct Record {
  Fate fate = Fate::kAborted;
  Bits value = 0;
  TARN_FIELDS(fate, value)
};

// A call is open until it has a record, and is never open again, even once that is forgotten.
class CallRecords {
 public:
  static constexpr std::uint32_t kNameHours = 7 * 24 + 1;

  // Empty while the call is open.
  std::optional<Record> find(const CallId& call) const;
  // Does nothing unless the call is open.
  void close(const CallId& call, Record record);
  // Forgets the calls of `call`'s session that are below `oldest`, but never `call` or later ones.
  void acknowledge(const CallId& call, std::uint64_t oldest);

  // Whether the call of this name was applied. Empty if the name is free.
  std::optional<bool> find_name(const std::string& name) const;
  std::vector<std::string> applied_names() const;
  // Does nothing unless the name is free.
  void close_name(const std::string& name, bool applied);
  void free_name(const std::string& name) { names_.erase(name); }

  // The group counts hours by its log, so that a clock that jumps can't shorten its memory.
  std::uint32_t hour() const { return hour_; }
  // A name that is in use outlasts kNameHours.
  using NameTest = std::function<bool(const std::string&)>;
  void end_hour(const EndHour& entry, const NameTest& is_in_use);
  bool empty() const { return table_.sessions.empty() && names_.empty(); }

  TARN_FIELDS(table_.sessions, names_, hour_, table_.expired)

 private:
  struct Name {
    bool applied = false;
    std::uint32_t hour = 0;
    TARN_FIELDS(applied, hour)
  };

  SessionTable<std::pair<std::uint64_t, UserNumber>, std::uint32_t, Record> table_;
  std::map<std::string, Name> names_;
  std::uint32_t hour_ = 0;
};

}  // namespace tarn::blocks
