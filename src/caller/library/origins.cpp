#include "caller/library/origins.hpp"

#include "caller/library/runtime.hpp"
#include "caller/library/steps.hpp"
#include "store/catalog/placement.hpp"
#include "store/client/claims.hpp"
#include "store/client/cluster.hpp"

namespace tarn::library {
namespace {

constexpr std::string_view kCheckingOrigins = "checking what was read";

bool all_hold(const std::vector<Unwritten>& claims) {
  return std::ranges::all_of(claims, [](const Unwritten& claim) {
    const Status status = validate(claim);
    if (status.code != Code::kConflict && status.code != Code::kNotFound)
      check(kCheckingOrigins, status);
    return status.ok();
  });
}

bool seems_down(store::Cluster& cluster, GroupId group) {
  const auto is_silent = [&](NodeId node) { return cluster.router().was_silent_lately(node); };
  return std::ranges::count_if(catalog::replicas_of(cluster.map(), group), is_silent) >= 2;
}

// Those that were waited for in vain, and have not answered since. Only the client's thread uses
// it.
std::set<GroupId>& silent_groups() {
  static auto& silent = *new std::set<GroupId>;
  return silent;
}

// Leaves out the groups that fail, or don't answer soon.
template <class Request>
auto quick_replies(const std::vector<Request>& requests) {
  using Replies = std::map<GroupId, typename Request::Reply>;
  static constexpr auto kPatience = std::chrono::seconds(2);
  static constexpr std::array kGlances{std::chrono::milliseconds(200),
                                       std::chrono::milliseconds(400),
                                       std::chrono::milliseconds(800)};
  const auto ask_groups = [&requests](store::Client& store, Done<Replies> done) {
    const auto waiter = std::make_shared<Done<Replies>>(std::move(done));
    const auto replies = std::make_shared<Replies>();
    const auto end = [waiter, replies] {
      if (*waiter) std::exchange(*waiter, nullptr)(std::move(*replies));
    };
    const auto awaited = std::make_shared<std::set<GroupId>>();
    for (const Request& request : requests) {
      const GroupId group = request.group;
      if (!silent_groups().contains(group)) awaited->insert(group);
      store.cluster().call(request, [=](const Result<typename Request::Reply>& reply) {
        if (reply.ok()) silent_groups().erase(group);
        if (reply.ok() && *waiter) replies->emplace(group, *reply);
        awaited->erase(group);
        if (awaited->empty()) end();
      });
    }
    const auto glance = [&cluster = store.cluster(), awaited, end] {
      std::erase_if(*awaited, [&](GroupId group) {
        return seems_down(cluster, group) && silent_groups().insert(group).second;
      });
      if (awaited->empty()) end();
    };
    for (const auto delay : kGlances) store.cluster().scheduler().after(delay, glance);
    store.cluster().scheduler().after(kPatience, [awaited, end] {
      silent_groups().merge(*awaited);
      end();
    });
  };
  if (requests.empty()) return Replies();
  return checked(kCheckingOrigins, program(kCheckingOrigins).connection->ask<Replies>(ask_groups));
}

bool held_at_instant_of(const Origin& pivot, Origin& other) {
  if (other.outset == pivot.outset || other.state == pivot.state) return true;
  if (other.held_from > pivot.outset->tick) {
    if (!pivot.outset->follows(other.first_claims)) return false;
    other.held_from = pivot.outset->tick;
  }
  return other.held_until > pivot.ended || other.is_unchanged();
}

}  // namespace

std::uint64_t next_tick() {
  static std::atomic<std::uint64_t> ticks = 0;
  return ++ticks;
}

std::shared_ptr<const Outset> Outset::now() {
  const std::uint64_t tick = next_tick();
  const catalog::GroupRange tier = program(kCheckingOrigins).connection->map()->last_tier();
  std::vector<blocks::WasApplied> requests;
  for (std::uint32_t k = tier.first; k < tier.end(); ++k) requests.push_back({GroupId{k}});
  const auto outset = std::make_shared<Outset>(Outset{tick});
  for (const auto& [group, reply] : quick_replies(requests))
    outset->applied[group] = reply.as_of - 1;
  return outset;
}

bool Outset::follows(const std::vector<Unwritten>& claims) const {
  const auto map = program(kCheckingOrigins).connection->map();
  std::map<GroupId, LogIndex> known = store::inherited({.since = applied}, *map).since;
  return std::ranges::all_of(claims, [&](const Unwritten& claim) {
    store::Unchanged earlier = store::inherited(*claim, *map);
    bool is_later = false;
    for (auto& [group, index] : earlier.since)
      is_later |= std::exchange(index, known[group]) > known[group];
    // A claim's indices may be those of other arrays' writes.
    return !is_later || all_hold({std::make_shared<store::Unchanged>(std::move(earlier))});
  });
}

std::shared_ptr<Origin> Origin::glance(const SourceArray& array) {
  loops::Program& running = program(kCheckingOrigins);
  const auto claim = std::make_shared<store::Unchanged>();
  if (const auto known = running.arrays.find(array.slot))
    for (const GroupId group : known->groups) claim->since[group] = 0;
  *claim = store::inherited(std::move(*claim), *running.connection->map());
  std::vector<blocks::Observe> requests;
  for (const auto& [group, index] : claim->since) requests.push_back({group, {array.id}});
  for (const auto& [group, seen] : quick_replies(requests)) claim->since[group] = seen.changed;
  // NOLINTNEXTLINE(modernize-make-shared): it takes no braces.
  return std::shared_ptr<Origin>(new Origin{array, {claim}});
}

// In a group that a claim doesn't name, the array had no blocks, and so any write is later.
bool Origin::has_only_own_writes(const Origin& now) const {
  if (now.claims.empty()) return true;
  const auto& connection = program(kCheckingOrigins).connection;
  const auto ask_groups = [&](store::Client& store, Done<> done) {
    std::map<GroupId, LogIndex> earliest;
    for (const Unwritten& claim : claims) {
      for (const auto& [group, index] : store::inherited(*claim, store.map()).since)
        if (!earliest.contains(group) || index < earliest[group]) earliest[group] = index;
    }
    const store::Unchanged whole = store::inherited(*now.claims.front(), store.map());
    std::vector<blocks::Validate> requests;
    requests.reserve(whole.since.size());
    for (const auto& [group, index] : whole.since)
      requests.push_back({group, {earliest[group], whole.blocks}, store.cluster().own_sessions()});
    store.cluster().call_all(requests,
                             store::ignoring_value<std::vector<Nothing>>(std::move(done)));
  };
  Status status = connection->ask(ask_groups).status();
  while (status.code == Code::kSplit) status = connection->ask(ask_groups).status();
  if (status.code != Code::kConflict && status.code != Code::kNotFound)
    check(kCheckingOrigins, status);
  return status.ok();
}

bool Origin::is_unchanged() {
  const std::uint64_t tick = next_tick();
  if (!all_hold(claims)) return false;
  for (std::uint64_t old = held_until; old < tick && !held_until.compare_exchange_weak(old, tick);)
    continue;
  return true;
}

bool Origin::can_be_checked() const {
  const auto now = Outset::now();
  const auto map = program(kCheckingOrigins).connection->map();
  const auto heard = store::inherited({.since = now->applied}, *map).since;
  return std::ranges::all_of(claims, [&](const Unwritten& claim) {
    return std::ranges::all_of(store::inherited(*claim, *map).since,
                               [&](const auto& one) { return heard.contains(one.first); });
  });
}

void Origin::renew(const Origin& now) {
  next.reset(  // NOLINT(modernize-make-shared): it takes no braces.
      new Origin{array, now.claims, outset, first_claims, ended, now.ended, now.state.load()});
  is_waived = true;
}

bool share_an_instant(const Origins& origins, const std::vector<Unwritten>& present) {
  const auto holds_for_all = [&](const auto& holds) {
    return std::ranges::all_of(origins,
                               [&](const auto& one) { return one->is_waived || holds(*one); });
  };
  const auto are_unchanged = [&] { return holds_for_all(std::mem_fn(&Origin::is_unchanged)); };
  const auto is_common = [&](const std::shared_ptr<Origin>& pivot) {
    return (present.empty() || pivot->outset->follows(present)) &&
           holds_for_all([&](Origin& other) { return held_at_instant_of(*pivot, other); });
  };
  if (present.empty()) return std::ranges::any_of(origins, is_common) || are_unchanged();
  return are_unchanged() || (std::ranges::any_of(origins, is_common) && all_hold(present));
}

// A rival's write between that check and the commit stays in sight, unless the step replaces its
// whole block. The step then conflicts, or else has overwritten all of it.
void OwnWrite::make(detail::Slot array, const std::function<void()>& write) {
  bool has_begun = false;
  try {
    step_on(array, [&] {
      has_begun = true;
      open_step()->before_commit([this](const store::Commit& commit) {
        was_first_ = std::ranges::all_of(claims_, is_still_true);
        commit_ = {commit.transaction.id};
        return Status{};
      });
      write();
    });
    return;
  } catch (const Conflict&) {
  } catch (const Error&) {
    if (has_begun) throw;  // Otherwise the write may need none of what it couldn't reach.
  }
  was_first_ = false;
  write();
}

bool OwnWrite::was_alone() const {
  return was_first_ && std::ranges::all_of(claims_, [&](const Unwritten& claim) {
           return is_still_true(std::make_shared<store::Unchanged>(
               store::Unchanged{claim->since, claim->blocks, commit_}));
         });
}

}  // namespace tarn::library
