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

  // Hours are counted one at a time, so a clock that jumps by a year shortens memory by one hour.
  bool hour_has_passed(std::uint32_t now_s) const;
  // If one has, counts it, and drops the sessions that have been idle for over a day.
  void expire(std::uint32_t now_s);

  TARN_FIELDS(table_.sessions, hour_, hour_began_s_, table_.expired)

 private:
  blocks::SessionTable<std::uint64_t, std::uint64_t, Outcome> table_;
  std::uint64_t hour_ = 0;
  std::uint32_t hour_began_s_ = 0;
};

}  // namespace tarn::catalog
