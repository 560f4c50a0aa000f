#include "catalog/outcomes.hpp"

#include <algorithm>
#include <cstdlib>

namespace tarn::catalog {
namespace {

constexpr std::int64_t kHourSeconds = std::int64_t{60} * 60;
constexpr std::int64_t kIdleHours = 26;

Outcome expired() {
  return {fault(Code::kExpired,
                "the catalog no longer keeps records of calls as old as this. If the call is new, "
                "check this machine's clock")};
}

}  // namespace

Outcome Outcomes::once(const CallId& call, std::uint64_t oldest,
                       const std::function<Outcome()>& apply) {
  if (!sessions_.contains(call.session) && expired_.contains(call.born_s)) return expired();
  Session& session = sessions_.try_emplace(call.session, Session{call.born_s}).first->second;
  session.used_hour = hour_;
  session.oldest = std::max(session.oldest, oldest);
  auto& outcomes = session.outcomes;
  outcomes.erase(outcomes.begin(), outcomes.lower_bound(session.oldest));
  if (call.sequence < session.oldest) return expired();
  if (!outcomes.contains(call.sequence)) outcomes.emplace(call.sequence, apply());
  return outcomes.at(call.sequence);
}

bool Outcomes::hour_has_passed(std::uint32_t now_s) const {
  return !sessions_.empty() && std::abs(std::int64_t{now_s} - hour_began_s_) >= kHourSeconds;
}

void Outcomes::expire(std::uint32_t now_s) {
  if (!hour_has_passed(now_s)) return;
  ++hour_;
  hour_began_s_ = now_s;
  std::erase_if(sessions_, [&](const auto& item) {
    const Session& session = item.second;
    if (session.used_hour + kIdleHours > hour_) return false;
    // A client's fast clock must not shut out the sessions that are yet to be born.
    if (session.born_s + kIdleHours * kHourSeconds > now_s) return false;
    expired_.add(session.born_s);
    return true;
  });
}

}  // namespace tarn::catalog
