#include "store/catalog/outcomes.hpp"

#include <algorithm>
#include <cstdlib>

namespace tarn::catalog {
namespace {

constexpr std::int64_t kHourSeconds = std::int64_t{60} * 60;

Outcome expired() {
  return {fault(Code::kExpired,
                "the catalog no longer keeps records of calls as old as this. If the call is new, "
                "check this machine's clock")};
}

}  // namespace

Outcome Outcomes::once(const CallId& call, std::uint64_t oldest,
                       const std::function<Outcome()>& apply) {
  table_.acknowledge(key_of(call), call, hour_, oldest);
  if (table_.has_forgotten(key_of(call), call)) return expired();
  if (const Outcome* recorded = table_.find(key_of(call), call)) return *recorded;
  Outcome outcome = apply();
  table_.close(key_of(call), call, hour_, outcome);
  return outcome;
}

// An older session's user shows in its sequence numbers.
void Outcomes::read_from(wire::Reader& reader) {
  OlderSessions older;
  ByUser newer;
  auto stored = std::tie(older, hour_, hour_began_s_, table_.expired, newer);
  reader.get(stored);
  table_.sessions = std::move(newer.sessions);
  for (auto& [id, session] : older) {
    const std::uint64_t sequence =
        session.records.empty() ? session.oldest : session.records.begin()->first;
    table_.sessions[key_of({id, sequence})] = std::move(session);
  }
}

void Outcomes::write_to(wire::Writer& writer) const {
  writer.put(OlderSessions{});
  writer.put(std::tie(hour_, hour_began_s_, table_.expired, table_.sessions));
}

void Outcomes::end_hour(std::uint64_t hour, std::int64_t born_before_s) {
  if (hour == hour_) table_.expire(++hour_, born_before_s);
}

std::int64_t Outcomes::latest_birth_to_expire(std::uint32_t now_s) {
  return now_s - (blocks::kSessionHours + 1) * kHourSeconds + 1;
}

void Outcomes::expire_as_format_3(std::uint32_t now_s) {
  if (empty() || std::abs(std::int64_t{now_s} - hour_began_s_) < kHourSeconds) return;
  hour_began_s_ = now_s;
  end_hour(hour_, latest_birth_to_expire(now_s));
}

}  // namespace tarn::catalog
