#include "catalog/outcomes.hpp"

#include <algorithm>

namespace tarn::catalog {
namespace {

constexpr std::uint64_t kIdleSeconds = std::uint64_t{25} * 60 * 60;

Outcome expired() {
  return {fault(Code::kExpired,
                "the catalog no longer keeps records of calls as old as this. If the call is new, "
                "check this machine's clock")};
}

}  // namespace

bool Outcomes::Session::idle(std::uint32_t now_s) const { return used_s + kIdleSeconds < now_s; }

Outcome Outcomes::once(const CallId& call, std::uint64_t oldest, std::uint32_t now_s,
                       const std::function<Outcome()>& apply) {
  if (!sessions_.contains(call.session) && call.born_s < birth_floor_s_) return expired();
  Session& session = sessions_.try_emplace(call.session, Session{call.born_s}).first->second;
  session.used_s = std::max({session.used_s, session.born_s, now_s});
  session.oldest = std::max(session.oldest, oldest);
  auto& outcomes = session.outcomes;
  outcomes.erase(outcomes.begin(), outcomes.lower_bound(session.oldest));
  if (call.sequence < session.oldest) return expired();
  if (!outcomes.contains(call.sequence)) outcomes.emplace(call.sequence, apply());
  return outcomes.at(call.sequence);
}

bool Outcomes::any_idle(std::uint32_t now_s) const {
  return std::ranges::any_of(sessions_, [&](const auto& item) { return item.second.idle(now_s); });
}

void Outcomes::expire(std::uint32_t now_s) {
  std::erase_if(sessions_, [&](const auto& item) {
    const Session& session = item.second;
    if (!session.idle(now_s)) return false;
    birth_floor_s_ = std::max(birth_floor_s_, session.born_s + 1);
    return true;
  });
}

}  // namespace tarn::catalog
