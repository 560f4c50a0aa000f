// The outcomes of edits that clients may still ask about: one part of the catalog's replicated
// state. The rules are those of "Exactly once" in docs/internals/commit-protocol.md.
#pragma once

#include <functional>
#include <map>

#include "catalog/protocol.hpp"

namespace tarn::catalog {

class Outcomes {
 public:
  // Gives the call's recorded outcome, or else records and gives what `apply` returns. That is
  // kExpired, with nothing applied, if a record may have been dropped.
  Outcome once(const CallId& call, std::uint64_t oldest, std::uint32_t now_s,
               const std::function<Outcome()>& apply);

  // Whether expire() would drop a session.
  bool any_idle(std::uint32_t now_s) const;
  void expire(std::uint32_t now_s);

  TARN_FIELDS(sessions_, birth_floor_s_)

 private:
  struct Session {
    std::uint32_t born_s = 0;
    std::uint32_t used_s = 0;  // Never before born_s, so a fast clock can't raise the floor.
    std::uint64_t oldest = 0;
    std::map<std::uint64_t, Outcome> outcomes;
    TARN_FIELDS(born_s, used_s, oldest, outcomes)

    bool idle(std::uint32_t now_s) const;
  };

  std::map<std::uint64_t, Session> sessions_;
  std::uint32_t birth_floor_s_ = 0;
};

}  // namespace tarn::catalog
