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
    return !table_.has_forgotten(key_of(call), call) && table_.find(key_of(call), call) == nullptr;
  }

  bool empty() const { return table_.sessions.empty(); }
  std::uint64_t hour() const { return hour_; }
  // If it is still `hour`, counts it, and drops the sessions that have been idle for over a day.
  void end_hour(std::uint64_t hour, std::int64_t born_before_s);
  // What to give end_hour() when the wall clock says `now_s`. It can only put an expiry off.
  static std::int64_t latest_birth_to_expire(std::uint32_t now_s);
  // For the replay of older logs.
  void expire_as_format_3(std::uint32_t now_s);

  void write_to(wire::Writer& writer) const;
  void read_from(wire::Reader& reader);

 private:
  // Users can learn each other's sessions, and must not be able to end another's records.
  using Key = std::pair<std::uint64_t, UserNumber>;
  static Key key_of(const CallId& call) { return {call.session, user_of(call)}; }

  using Table = blocks::SessionTable<Key, std::uint64_t, Outcome>;
  using OlderSessions = std::map<std::uint64_t, Table::Session>;
  struct ByUser {
    static constexpr std::uint32_t kSinceFormat = 8;
    decltype(Table::sessions) sessions;
    TARN_FIELDS(sessions)
  };

  Table table_;
  std::uint64_t hour_ = 0;
  std::uint32_t hour_began_s_ = 0;  // Only for format 3.
};

}  // namespace tarn::catalog
