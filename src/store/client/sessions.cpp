#include "store/client/sessions.hpp"

#include <algorithm>
#include <cstdlib>

namespace tarn::store {
namespace {

constexpr std::int64_t kSessionSeconds = std::int64_t{60} * 60;
constexpr std::size_t kMostRemembered = 256;

}  // namespace

CallId Sessions::open(GroupId group) {
  const std::uint32_t now_s = cluster_.unix_seconds();
  if (current_ != 0 &&
      std::abs(std::int64_t{now_s} - sessions_.at(current_).born_s) >= kSessionSeconds) {
    retire_current();
  }
  while (current_ == 0) current_ = cluster_.scheduler().random();
  const UserNumber user = cluster_.map().number_of(cluster_.options().user);
  const Session fresh{now_s, std::uint64_t{number(user)} << kSequenceBits};
  const auto [place, is_new] = sessions_.try_emplace(current_, fresh);
  std::vector<std::uint64_t>& own = cluster_.own_sessions();
  if (is_new) own.push_back(current_);
  if (own.size() > kMostRemembered) own.erase(own.begin());
  Session& session = place->second;
  session.open.insert(++session.last_sequence);
  return {current_, session.last_sequence, session.born_s, group};
}

void Sessions::close(const CallId& call) {
  Session& session = sessions_.at(call.session);
  session.open.erase(call.sequence);
  if (session.open.empty() && call.session != current_) sessions_.erase(call.session);
}

std::uint64_t Sessions::oldest(const CallId& call) const {
  const auto found = sessions_.find(call.session);
  if (found == sessions_.end() || !found->second.open.contains(call.sequence)) return 0;
  return std::min(*found->second.open.begin(), found->second.kept);
}

void Sessions::keep_record(const CallId& call) {
  const auto found = sessions_.find(call.session);
  if (found == sessions_.end()) return;
  found->second.kept = std::min(found->second.kept, call.sequence);
  if (call.session == current_) retire_current();
}

void Sessions::retire_current() {
  if (sessions_.at(current_).open.empty()) sessions_.erase(current_);
  current_ = 0;
}

}  // namespace tarn::store
