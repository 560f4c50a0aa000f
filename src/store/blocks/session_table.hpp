// The records of calls, by session. Data groups and the catalog each keep one such table. The rules
// are those of "Exactly once" in docs/internals/commit-protocol.md.
#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <cstdint>
#include <map>

#include "base/ids.hpp"
#include "store/blocks/expired_births.hpp"

namespace tarn::blocks {

inline constexpr std::uint32_t kSessionHours = 25;

// `Key` names a call's session. The table's owner counts the hours, and stores the two members.
template <class Key, class Hour, class Record>
struct SessionTable {
  struct Session {
    std::uint32_t born_s = 0;
    Hour active_hour = 0;
    std::uint64_t oldest = 0;
    absl::btree_map<std::uint64_t, Record> records;  // By sequence number.
    TARN_FIELDS(born_s, active_hour, oldest, records)
  };

  // Whether the call's record may have been dropped. Such a call must never be applied.
  bool has_forgotten(const Key& key, const CallId& call) const {
    const auto found = sessions.find(key);
    return found == sessions.end() ? expired.contains(call.born_s)
                                   : call.sequence < found->second.oldest;
  }

  // Null if there is none.
  const Record* find(const Key& key, const CallId& call) const {
    const auto session = sessions.find(key);
    if (session == sessions.end()) return nullptr;
    const auto record = session->second.records.find(call.sequence);
    return record == session->second.records.end() ? nullptr : &record->second;
  }

  // Does nothing if the call has a record, or is forgotten.
  void close(const Key& key, const CallId& call, Hour hour, Record record) {
    Session* session = touch(key, call, hour);
    if (session == nullptr || call.sequence < session->oldest) return;
    session->records.try_emplace(call.sequence, std::move(record));
  }

  // Forgets the session's calls that are below `oldest`, but never `call` or later ones.
  void acknowledge(const Key& key, const CallId& call, Hour hour, std::uint64_t oldest) {
    Session* session = touch(key, call, hour);
    if (session == nullptr) return;
    session->oldest = std::max(session->oldest, std::min(oldest, call.sequence));
    auto& records = session->records;
    records.erase(records.begin(), records.lower_bound(session->oldest));
  }

  // Forgets the sessions that have been idle for over kSessionHours. One that was born at
  // `born_before_s` or later stays: its clock is far ahead, and it would shut out others born then.
  void expire(Hour hour, std::int64_t born_before_s) {
    std::erase_if(sessions, [&](const auto& item) {
      const Session& session = item.second;
      if (hour - session.active_hour <= kSessionHours || session.born_s >= born_before_s) {
        return false;
      }
      expired.add(session.born_s);
      return true;
    });
  }

  std::map<Key, Session> sessions;
  ExpiredBirths expired;

 private:
  // Null if the session may have expired.
  Session* touch(const Key& key, const CallId& call, Hour hour) {
    if (expired.contains(call.born_s) && !sessions.contains(key)) return nullptr;
    Session& session = sessions[key];
    session.born_s = std::max(session.born_s, call.born_s);
    session.active_hour = hour;
    return &session;
  }
};

}  // namespace tarn::blocks
