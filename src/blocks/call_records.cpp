#include "blocks/call_records.hpp"

#include <algorithm>

namespace tarn::blocks {
namespace {

// Stamps show a session's ID to other users, who must not be able to disturb its records.
auto session_of(const CallId& call) { return std::pair(call.session, user_of(call)); }

}  // namespace

std::optional<Record> CallRecords::find(const CallId& call) const {
  constexpr Record kForgotten{Fate::kForgotten};
  const auto found = sessions_.find(session_of(call));
  if (found == sessions_.end()) {
    return expired_.contains(call.born_s) ? std::optional(kForgotten) : std::nullopt;
  }
  const Session& session = found->second;
  if (call.sequence < session.oldest) return kForgotten;
  const auto record = session.records.find(call.sequence);
  return record == session.records.end() ? std::nullopt : std::optional(record->second);
}

CallRecords::Session* CallRecords::touch(const CallId& call) {
  if (expired_.contains(call.born_s) && !sessions_.contains(session_of(call))) return nullptr;
  Session& session = sessions_[session_of(call)];
  session.born_s = std::max(session.born_s, call.born_s);
  session.active_hour = hour_;
  return &session;
}

void CallRecords::close(const CallId& call, Record record) {
  Session* session = touch(call);
  if (session == nullptr || call.sequence < session->oldest) return;
  session->records.try_emplace(call.sequence, record);
}

void CallRecords::acknowledge(const CallId& call, std::uint64_t oldest) {
  Session* session = touch(call);
  if (session == nullptr) return;
  session->oldest = std::max(session->oldest, std::min(oldest, call.sequence));
  auto& records = session->records;
  records.erase(records.begin(), records.lower_bound(session->oldest));
}

std::optional<bool> CallRecords::find_name(const std::string& name) const {
  const auto found = names_.find(name);
  return found == names_.end() ? std::nullopt : std::optional(found->second.applied);
}

void CallRecords::close_name(const std::string& name, bool applied) {
  names_.try_emplace(name, Name{applied, hour_});
}

void CallRecords::end_hour(const EndHour& entry) {
  if (entry.hour != hour_) return;
  ++hour_;
  std::erase_if(names_, [this](const auto& item) { return hour_ - item.second.hour > kNameHours; });
  std::erase_if(sessions_, [&](const auto& item) {
    const Session& session = item.second;
    // A session from a clock that is far ahead stays, or it would shut out others born then.
    if (hour_ - session.active_hour <= kSessionHours || session.born_s >= entry.born_before_s) {
      return false;
    }
    expired_.add(session.born_s);
    return true;
  });
}

}  // namespace tarn::blocks
