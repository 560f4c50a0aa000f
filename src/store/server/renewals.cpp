#include "store/server/renewals.hpp"

#include <algorithm>

#include "store/blocks/protocol.hpp"

namespace tarn::server {
namespace {

constexpr Duration kListLasts = 8 * blocks::kRenewInterval;
constexpr std::size_t kMostListedBytes = std::size_t{16} << 20;
constexpr std::size_t kBytesBesideList = 256;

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

Buffer NamedSnapshots::fill_in(const std::string& user, Buffer bytes, Time now) {
  auto request = net::parse<blocks::Renew>(bytes);
  if (!request.ok()) return bytes;
  const auto forget = [this](auto entry) {
    bytes_ -= entry->second.snapshots.size() + kBytesBesideList;
    return lists_.erase(entry);
  };
  if (now - swept_ > kListLasts) {
    for (auto entry = lists_.begin(); entry != lists_.end();)
      entry = now - entry->second.named > kListLasts ? forget(entry) : std::next(entry);
    swept_ = now;
  }
  const std::pair key(user, request->holder);
  const auto known = lists_.find(key);
  if (request->is_repeat) {
    if (known == lists_.end() || known->second.number != request->list) return bytes;
    known->second.named = now;
    request->snapshots = *wire::decode<decltype(request->snapshots)>(known->second.snapshots);
    request->is_repeat = false;
    return wire::encode_flat(*request);
  }
  if (known != lists_.end() && known->second.number > request->list) return bytes;
  if (known != lists_.end()) forget(known);
  if (request->snapshots.empty() || bytes_ + bytes.size() > kMostListedBytes) return bytes;
  const List& list = lists_[key] = {request->list, wire::encode_flat(request->snapshots), now};
  bytes_ += list.snapshots.size() + kBytesBesideList;
  return bytes;
}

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
