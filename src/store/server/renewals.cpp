#include "store/server/renewals.hpp"

#include <algorithm>

#include "store/blocks/protocol.hpp"

namespace tarn::server {
namespace {

constexpr Duration kListLasts = 8 * blocks::kRenewInterval;
constexpr std::size_t kMostListedBytes = std::size_t{16} << 20;
constexpr std::size_t kBytesBesideList = 256;

// A node checks a user's right to each array that they lease.
constexpr std::size_t kMostLeasedArrays = std::size_t{1} << 16;
constexpr std::size_t kMostLeasedInAll = std::size_t{1} << 24;

// Adds the arrays of the oldest snapshots to `needs`, as far as those limits allow, and erases the
// other snapshots. Gives whether there were none.
bool add_what_fits(std::vector<blocks::SnapshotLease>& snapshots, catalog::Needs& needs) {
  RangeSet known;
  for (const auto& [array, right] : needs.arrays) known.add(number(array));
  for (std::size_t kept = 0; kept < snapshots.size(); ++kept) {
    RangeSet& arrays = snapshots[kept].arrays;
    arrays = arrays.without({});  // A sender's runs may overlap.
    const RangeSet added = arrays.without(known);
    std::size_t count = needs.arrays.size();
    for (const auto& [begin, end] : added.runs()) count += std::min(end - begin, kMostLeasedInAll);
    if (count > kMostLeasedArrays || kept * count > kMostLeasedInAll) {
      snapshots.resize(kept);
      return false;
    }
    known.add(added);
    for (const auto& [begin, end] : added.runs())
      for (std::uint64_t array = begin; array < end; ++array)
        needs.arrays[ArrayId{array}] = Right::read;
  }
  return true;
}

struct Renewal {
  blocks::Renew request;
  std::map<CallId, std::vector<ArrayId>> locks;  // Brief ones end by themselves.
  catalog::Needs needs;
  Buffer passed;  // What the handler was last given.

  Buffer allowed(const catalog::Rights& rights, const std::string& user) const {
    blocks::Renew rest = request;
    RangeSet refused;
    for (const auto& [array, right] : needs.arrays)
      if (rights.was_refused(user, array, Right::read)) refused.add(number(array));
    for (blocks::SnapshotLease& snapshot : rest.snapshots)
      snapshot.arrays = snapshot.arrays.without(refused);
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
  catalog::Needs& needs = renewal->needs;
  for (const auto& [lock, arrays] : renewal->locks)
    for (const ArrayId array : arrays) needs.arrays[array] = Right::write;
  if (Status size = catalog::Rights::check_size(needs); !size.ok()) return respond(size);
  if (!add_what_fits(renewal->request.snapshots, needs)) {
    respond = [respond = std::move(respond)](const Result<Payload>& reply) {
      respond(reply.ok() ? fault(Code::kSnapshotLost,
                                 "a step may lose its snapshot, as its program has too many "
                                 "arrays open. Snapshots are kept of up to {}",
                                 kMostLeasedArrays)
                         : reply.status());
    };
  }
  renewal->passed = renewal->allowed(rights, caller.user);
  handler(caller, renewal->passed, std::move(respond));
  rights.check(caller.user, needs, [&rights, handler, caller, renewal](const Status&) {
    const Buffer allowed = renewal->allowed(rights, caller.user);
    if (allowed != renewal->passed) handler(caller, allowed, [](const Result<Payload>&) {});
  });
}

}  // namespace tarn::server
