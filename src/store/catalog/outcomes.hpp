// The outcomes of edits that clients may still ask about: one part of the catalog's replicated
// state. The rules are those of "Exactly once" in docs/internals/commit-protocol.md.
#pragma once

#include <functional>

#include "store/blocks/session_table.hpp"
#include "store/catalog/protocol.hpp"

namespace tarn::catalog {

class Outcomes {
 public:
  // Gives the call's recorded outcome, or else records and gives what `apply` returns. That is
  // kExpired, with nothing applied, if a record may have been dropped.
  Outcome once(const CallId& call, std::uint64_t oldest, const std::function<Outcome()>& apply);

  // Whether once() would apply the call.
  bool is_open(const CallId& call) const {
    return !table_.has_forgotten(call.session, call) && table_.find(call.session, call) == nullptr;
  }

  bool empty() const { return table_.sessions.empty(); }
  std::uint64_t hour() const { return hour_; }
  // If it is still `hour`, counts it, and drops the sessions that have been idle for over a day.
  void end_hour(std::uint64_t hour, std::int64_t born_before_s);
  // What to give end_hour() when the wall clock says `now_s`. It can only put an expiry off.
  static std::int64_t latest_birth_to_expire(std::uint32_t now_s);
  // For the replay of older logs.
  void expire_as_format_3(std::uint32_t now_s);

  TARN_FIELDS(table_.sessions, hour_, hour_began_s_, table_.expired)

 private:
  blocks::SessionTable<std::uint64_t, std::uint64_t, Outcome> table_;
  std::uint64_t hour_ = 0;
  std::uint32_t hour_began_s_ = 0;  // Only for format 3.
};

}  // namespace tarn::catalog
