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
  table_.acknowledge(call.session, call, hour_, oldest);
  if (table_.has_forgotten(call.session, call)) return expired();
  if (const Outcome* recorded = table_.find(call.session, call)) return *recorded;
  Outcome outcome = apply();
  table_.close(call.session, call, hour_, outcome);
  return outcome;
}

bool Outcomes::hour_has_passed(std::uint32_t now_s) const {
  return !table_.sessions.empty() && std::abs(std::int64_t{now_s} - hour_began_s_) >= kHourSeconds;
}

void Outcomes::expire(std::uint32_t now_s) {
  if (!hour_has_passed(now_s)) return;
  ++hour_;
  hour_began_s_ = now_s;
  table_.expire(hour_, now_s - (blocks::kSessionHours + 1) * kHourSeconds + 1);
}

}  // namespace tarn::catalog
