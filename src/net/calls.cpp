#include "net/calls.hpp"

#include <algorithm>
#include <vector>

namespace tarn::net {
namespace {

constexpr Duration kTick = std::chrono::milliseconds(20);
constexpr Duration kLongestCountedTick = 2 * kTick;
constexpr int kPingsWithinPatience = 4;
constexpr Duration kMostLateness = std::chrono::seconds(2);
// A new connection takes several round trips.
constexpr Duration kLongestPing = 3 * kMostLateness;
// A call may be stuck behind a large packet while small ones are answered.
constexpr Duration kFullPingEvery = std::chrono::seconds(2);
// A relay that has been heard since it was given a call has passed that on, and a long call would
// have it pinged ten times a second. If it stops, new calls and pings through it soon show that.
constexpr Duration kPatienceWithProvenRelay = std::chrono::seconds(2);

// The store's reads, commits and locks, which their sender repeats at whichever replica leads.
constexpr bool seeks_leader(Method method) { return method >= 300 && method <= 311; }

}  // namespace

CallNumber Calls::add(const Path& path, CallOptions options, Done<Buffer> done, Task on_lost) {
  Call& call = calls_[++last_number_];
  call.done = std::move(done);
  call.on_lost = std::move(on_lost);
  call.path = path;
  if (options.patience != kUnwatched.patience) {
    call.watch = &watches_[path];
    ++call.watch->calls;
    call.patience = options.patience;
    call.began = awake_ + kTick;  // Rounded up, so that no call fails early.
    start_ticking();
  }
  if (options.timeout != Duration::zero()) {
    const Time now = scheduler_.now();
    call.deadline = now + std::min(options.timeout, Time::max() - now);
    start_ticking();
  }
  return last_number_;
}

void Calls::sent_on(CallNumber number, Link& link, Method method, Reroute reroute) {
  Call& call = calls_.at(number);
  call.link = &link;
  call.method = method;
  call.reroute = std::move(reroute);
  link.call_began();
}

void Calls::answer(CallNumber number, const Link* from, Result<Buffer> result) {
  const auto position = calls_.find(number);
  if (position == calls_.end() || position->second.link != from) return;
  // kUnreachable comes from a node on the way, and is no sign of the destination's life.
  if (Watch* watch = position->second.watch; watch && result.code() != Code::kUnreachable) {
    watch->heard = awake_ + kTick;
    if (const auto late = lateness_.find(position->second.path.to.node); late != lateness_.end())
      late->second = std::min(late->second, watch->heard + kTick - position->second.began);
  }
  remove(position).done(std::move(result));
}

void Calls::lose(CallNumber number, Status cause) {
  const auto position = calls_.find(number);
  if (position == calls_.end()) return;
  const Call call = remove(position);
  call.on_lost ? call.on_lost() : call.done(std::move(cause));
}

void Calls::lose_all(const Link& link, const Status& cause) {
  std::vector<CallNumber> lost;
  for (const auto& [number, call] : calls_) {
    if (call.link == &link) lost.push_back(number);
  }
  std::ranges::sort(lost);
  for (const CallNumber number : lost) {
    const auto position = calls_.find(number);
    if (position == calls_.end() || !position->second.reroute) {
      lose(number, cause);
    } else {
      position->second.link = nullptr;
      std::exchange(position->second.reroute, nullptr)(cause);
    }
  }
}

void Calls::lose_transfers(Address to, const Status& cause) {
  lateness_.erase(to.node);
  std::vector<CallNumber> lost;
  for (const auto& [number, call] : calls_) {
    if (call.path.to == to && !call.on_lost && call.link != nullptr &&
        (call.link->peer().lane != Lane::kControl || seeks_leader(call.method)))
      lost.push_back(number);
  }
  std::ranges::sort(lost);
  for (const CallNumber number : lost) lose(number, cause);
}

void Calls::lose_legs(const Path& path) {
  std::vector<CallNumber> lost;
  for (const auto& [number, call] : calls_) {
    if (call.path == path && call.on_lost) lost.push_back(number);
  }
  std::ranges::sort(lost);
  for (const CallNumber number : lost) lose(number, {Code::kUnreachable});
}

Calls::Call Calls::remove(absl::flat_hash_map<CallNumber, Call>::iterator position) {
  Call call = std::move(position->second);
  calls_.erase(position);
  if (call.watch != nullptr) --call.watch->calls;
  if (call.link != nullptr) call.link->call_ended();
  return call;
}

void Calls::start_ticking() {
  if (std::exchange(ticking_, true)) return;
  last_tick_ = scheduler_.now();
  scheduler_.after(kTick, lifetime_.guard([this] { tick(); }));
}

void Calls::tick() {
  const Time now = scheduler_.now();
  awake_ += std::min(now - last_tick_, kLongestCountedTick);
  ticking_ = false;
  absl::erase_if(watches_, [](const auto& entry) { return entry.second.calls == 0; });

  std::vector<CallNumber> overdue;
  std::vector<std::tuple<Path, Payload, Duration>> quiet;
  for (const auto& [number, call] : calls_) {
    if (call.deadline != Time::max() || call.watch != nullptr) start_ticking();
    if (now >= call.deadline) {
      overdue.push_back(number);
    } else if (call.watch != nullptr) {
      const Duration last_sign = std::max(call.began, call.watch->heard);
      const Duration patience = call.on_lost && last_sign > call.began
                                    ? std::max(call.patience, kPatienceWithProvenRelay)
                                    : call.patience;
      const Duration interval = patience / kPingsWithinPatience;
      if (awake_ - last_sign - lateness_of(call.path.to.node) >= patience) {
        overdue.push_back(number);
      } else if (awake_ - std::max(call.began, call.watch->pinged_in_full) >=
                 std::max(kFullPingEvery, interval)) {
        call.watch->pinged = call.watch->pinged_in_full = awake_;
        quiet.emplace_back(call.path, full_ping(), call.patience);
      } else if (awake_ - std::max(last_sign, call.watch->pinged) >= interval) {
        call.watch->pinged = awake_;
        quiet.emplace_back(call.path, Payload{}, call.patience);
      }
    }
  }
  for (auto& [path, payload, patience] : quiet) ping(path, std::move(payload), patience);
  for (const CallNumber number : overdue) give_up(number, now);
}

void Calls::ping(const Path& path, Payload payload, Duration patience) {
  const auto hear = [this, path, patience, sent = awake_](const Result<Buffer>& pong) {
    if (!pong.ok()) return;
    if (const auto watch = watches_.find(path); watch != watches_.end())
      watch->second.heard = awake_ + kTick;
    if (const Duration taken = awake_ - sent; taken > patience / 2) {
      lateness_[path.to.node] = std::min(taken, kMostLateness);
    } else {
      lateness_.erase(path.to.node);
    }
  };
  owner_.ping(path, std::move(payload), {kUnwatched.patience, std::max(patience, kLongestPing)},
              hear);
}

Duration Calls::lateness_of(NodeId node) const {
  const auto late = lateness_.find(node);
  return late == lateness_.end() ? Duration{} : late->second;
}

void Calls::give_up(CallNumber number, Time now) {
  const auto position = calls_.find(number);
  if (position == calls_.end()) return;
  const Call& call = position->second;
  const std::string name = owner_.name_of(call.path.to);
  const std::chrono::duration<double> patience = call.patience;
  if (now < call.deadline) lateness_.erase(call.path.to.node);
  lose(number, now >= call.deadline ? fault(Code::kUnreachable, "{} did not answer in time", name)
                                    : fault(Code::kUnreachable, "{} has been silent for {:g} s",
                                            name, patience.count()));
}

}  // namespace tarn::net
