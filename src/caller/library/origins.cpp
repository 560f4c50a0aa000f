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
  static constexpr auto kPatience = std::chrono::seconds(2);
  static constexpr std::array kGlances{std::chrono::milliseconds(200),
                                       std::chrono::milliseconds(400),
                                       std::chrono::milliseconds(800)};
  const auto outset = std::make_shared<Outset>(Outset{next_tick()});
  const auto ask_groups = [outset](store::Client& store, Done<> done) {
    const auto waiter = std::make_shared<Done<>>(std::move(done));
    const auto end = [waiter] {
      if (*waiter) std::exchange(*waiter, nullptr)(Nothing{});
    };
    // Those that were waited for in vain, and have not answered since. Only this thread uses it.
    static auto& silent = *new std::set<GroupId>;
    const auto awaited = std::make_shared<std::set<GroupId>>();
    const catalog::GroupRange tier = store.map().last_tier();
    for (std::uint32_t k = tier.first; k < tier.end(); ++k) {
      const GroupId group{k};
      if (!silent.contains(group)) awaited->insert(group);
      store.cluster().call(blocks::WasApplied{group}, [=](const Result<blocks::NameRecord>& reply) {
        if (reply.ok()) silent.erase(group);
        if (reply.ok() && *waiter) outset->applied[group] = reply->as_of - 1;
        awaited->erase(group);
        if (awaited->empty()) end();
      });
    }
    const auto glance = [&cluster = store.cluster(), awaited, end] {
      std::erase_if(*awaited, [&](GroupId group) {
        return seems_down(cluster, group) && silent.insert(group).second;
      });
      if (awaited->empty()) end();
    };
    for (const auto delay : kGlances) store.cluster().scheduler().after(delay, glance);
    store.cluster().scheduler().after(kPatience, [awaited, end] {
      silent.merge(*awaited);
      end();
    });
  };
  checked(kCheckingOrigins, program(kCheckingOrigins).connection->ask(ask_groups));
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
