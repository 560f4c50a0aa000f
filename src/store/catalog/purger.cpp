#include "store/catalog/purger.hpp"

#include <spdlog/spdlog.h>

#include "store/catalog/gather.hpp"
#include "store/catalog/limits.hpp"

namespace tarn::catalog {
namespace {

// From when a group drops an array until its replicas can use the room again.
constexpr Duration kTimeToFree = std::chrono::seconds(2);
constexpr net::CallOptions kQuestionOptions{.timeout = std::chrono::seconds(5)};

// By their sizes, and at least one.
std::set<ArrayId> older_half_of(const std::vector<const ArrayInfo*>& deleted) {
  double left = 0;
  for (const ArrayInfo* array : deleted) left += static_cast<double>(bytes_of(*array)) / 2;
  std::set<ArrayId> half;
  for (const ArrayInfo* array : deleted) {
    left -= static_cast<double>(bytes_of(*array));
    if (left < 0 && !half.empty()) break;
    half.insert(array->id);
  }
  return half;
}

}  // namespace

// Here and in tidy(), one wrong clock can only make an array last longer.
entry::Apply::Keeping Purger::keeping() const {
  if (keep_for_ == Duration::zero()) return {};
  return {std::max({scheduler_.unix_seconds(), nodes_s_, 1U})};
}

void Purger::tidy(std::uint32_t nodes_s, bool is_room_needed) {
  nodes_s_ = nodes_s;
  const std::chrono::seconds now(std::min(nodes_s, scheduler_.unix_seconds()));
  std::set<ArrayId> expired;
  for (const ArrayInfo* array : replica_.state().directory().deleted()) {
    if (std::chrono::seconds(array->standing.deleted_s) + keep_for_ < now)
      expired.insert(array->id);
  }
  const bool was_freeing = is_freeing();
  if (!expired.empty()) {
    purge(std::move(expired), [](const Result<bool>&) {});
  } else if (is_room_needed && !was_freeing) {
    make_room([](const Result<bool>&) {});
  }
}

void Purger::make_room_for(const std::string& user, Done<bool> done) {
  if (user.empty() || !replica_.leading()) return make_room(std::move(done));
  if (is_freeing()) return done(true);
  if (replica_.state().directory().deleted().empty()) return done(false);
  unasked_.push_back(std::move(done));
  ask_nodes();
}

void Purger::ask_nodes() {
  if (unasked_.empty() || std::exchange(is_asking_, true)) return;
  const auto answer = [this, waiters = std::exchange(unasked_, {})](const Result<bool>& is_coming) {
    for (const Done<bool>& waiter : waiters) waiter(is_coming);
    is_asking_ = false;
    ask_nodes();
  };
  if (!replica_.leading()) return answer(replica_.not_leader());
  std::vector<net::Request> requests;
  for (const Member& member : replica_.state().map().members)
    requests.push_back(net::request({.node = member.id}, WasShortOfRoom{}));
  const auto is_short = std::make_shared<bool>(false);
  const auto one_done = gather(requests.size(), [this, answer, is_short](const Status&) {
    *is_short ? make_room(answer) : answer(false);
  });
  transport_.call_each(std::move(requests), kQuestionOptions,
                       [is_short, one_done](std::size_t, Result<Buffer> bytes) {
                         const Result<bool> reply = net::parse<bool>(std::move(bytes));
                         if (reply.ok() && *reply) *is_short = true;
                         one_done({});
                       });
}

void Purger::make_room(Done<bool> done) {
  if (!replica_.leading()) return done(replica_.not_leader());
  if (is_freeing()) return done(true);
  std::set<ArrayId> arrays = older_half_of(replica_.state().directory().deleted());
  if (arrays.empty()) return done(false);
  spdlog::info("purging {} deleted arrays, as their room is needed", arrays.size());
  purge(std::move(arrays), std::move(done));
}

void Purger::purge(std::set<ArrayId> arrays, Done<bool> done) {
  const entry::Purge entry{std::move(arrays)};
  replica_.propose(entry, [this, entry, done = std::move(done)](const Result<Outcome>& logged) {
    if (logged.code() == Code::kNoSpace) return done(false);
    if (!logged.ok()) return done(logged.status());
    undropped_.insert(entry.arrays.begin(), entry.arrays.end());
    freed_by_ = scheduler_.now() + kTimeToFree;
    janitor_.take_up();
    done(true);
  });
}

// Drops that make no progress, for want of some group, keep nobody waiting.
bool Purger::is_freeing() {
  const std::set<ArrayId>& dropping = replica_.state().directory().dropping();
  const Time now = scheduler_.now();
  if (std::erase_if(undropped_, [&](ArrayId array) { return !dropping.contains(array); }) > 0 &&
      now < freed_by_)
    freed_by_ = now + kTimeToFree;
  return now < freed_by_;
}

}  // namespace tarn::catalog
