#include "store/blocks/call_records.hpp"

#include <algorithm>

namespace tarn::blocks {
namespace {

// Stamps show a session's ID to other users, who must not be able to disturb its records.
auto session_of(const CallId& call) { return std::pair(call.session, user_of(call)); }

}  // namespace

std::optional<Record> CallRecords::find(const CallId& call) const {
  if (table_.has_forgotten(session_of(call), call)) return Record{Fate::kForgotten};
  const Record* record = table_.find(session_of(call), call);
  return record == nullptr ? std::nullopt : std::optional(*record);
}

void CallRecords::close(const CallId& call, Record record) {
  table_.close(session_of(call), call, hour_, record);
}

void CallRecords::acknowledge(const CallId& call, std::uint64_t oldest) {
  table_.acknowledge(session_of(call), call, hour_, oldest);
}

std::optional<bool> CallRecords::find_name(const std::string& name) const {
  const auto found = names_.find(name);
  return found == names_.end() ? std::nullopt : std::optional(found->second.applied);
}

std::vector<std::string> CallRecords::applied_names() const {
  std::vector<std::string> applied;
  for (const auto& [name, record] : names_)
    if (record.applied) applied.push_back(name);
  return applied;
}

void CallRecords::close_name(const std::string& name, bool applied) {
  names_.try_emplace(name, Name{applied, hour_});
}

void CallRecords::end_hour(const EndHour& entry, const NameTest& is_in_use) {
  if (entry.hour != hour_) return;
  ++hour_;
  std::erase_if(names_, [&](const auto& item) {
    return hour_ - item.second.hour > kNameHours && !is_in_use(item.first);
  });
  table_.expire(hour_, entry.born_before_s);
}

}  // namespace tarn::blocks
