#include "store/server/renewals.hpp"

#include <algorithm>

#include "store/blocks/protocol.hpp"

namespace tarn::server {
namespace {

struct Renewal {
  blocks::Renew request;
  std::map<CallId, std::vector<ArrayId>> locks;  // Brief ones end by themselves.
  Buffer passed;                                 // What the handler was last given.

  catalog::Needs needs() const {
    catalog::Needs needs;
    for (const blocks::SnapshotLease& snapshot : request.snapshots)
      for (const ArrayId array : snapshot.arrays) needs.arrays[array] = Right::read;
    for (const auto& [lock, arrays] : locks)
      for (const ArrayId array : arrays) needs.arrays[array] = Right::write;
    return needs;
  }

  Buffer allowed(const catalog::Rights& rights, const std::string& user) const {
    blocks::Renew rest = request;
    for (blocks::SnapshotLease& snapshot : rest.snapshots)
      std::erase_if(snapshot.arrays,
                    [&](ArrayId array) { return rights.was_refused(user, array, Right::read); });
    for (const auto& [lock, arrays] : locks) {
      if (std::ranges::any_of(
              arrays, [&](ArrayId array) { return rights.was_refused(user, array, Right::write); }))
        std::erase(rest.calls, lock);
    }
    return wire::encode_flat(rest);
  }
};

}  // namespace

void renew_what_is_allowed(catalog::Rights& rights, const LockedBy& locked_by,
                           const net::Handler& handler, const net::Caller& caller, Buffer bytes,
                           net::Responder respond) {
  auto request = net::parse<blocks::Renew>(std::move(bytes));
  if (!request.ok()) return respond(request.status());
  const auto renewal = std::make_shared<Renewal>(Renewal{std::move(*request)});
  for (const CallId& call : renewal->request.calls) {
    if (call.group != blocks::kBriefLock) renewal->locks[call] = locked_by(call);
  }
  catalog::Needs needs = renewal->needs();
  if (Status size = catalog::Rights::check_size(needs); !size.ok()) return respond(size);
  renewal->passed = renewal->allowed(rights, caller.user);
  handler(caller, renewal->passed, std::move(respond));
  rights.check(caller.user, std::move(needs), [&rights, handler, caller, renewal](const Status&) {
    const Buffer allowed = renewal->allowed(rights, caller.user);
    if (allowed != renewal->passed) handler(caller, allowed, [](const Result<Payload>&) {});
  });
}

}  // namespace tarn::server
