#include "store/client/cluster.hpp"

#include <algorithm>
#include <array>
#include <limits>

#include "store/catalog/protocol.hpp"

#include "store/blocks/protocol.hpp"
#include "store/catalog/placement.hpp"
#include "store/catalog/tiers.hpp"

namespace tarn::store {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPauseStep = 5ms;
constexpr Duration kLongestPause = 50ms;
constexpr Duration kMapCheckInterval = 250ms;
constexpr Duration kSeedCheckInterval = 1s;
// A node finds that its disk has room again only at its next try, and its leader later still.
constexpr Duration kPauseForRoomToWait = std::chrono::milliseconds(250);
constexpr Duration kPauseForSpace = 250ms;
constexpr int kMostPausesForSpace = 4;
constexpr Duration kTimeToPurgeAll = 2min;

// How many seeds are asked at once, each time that all those before have failed.
constexpr std::array<std::size_t, 3> kWaves{2, 32, std::numeric_limits<std::size_t>::max()};

// A first connection takes five round trips, and the program may be far away.
constexpr net::CallOptions kPatienceToConnect{.patience = 5s};

// Collects the replies to a batch of calls, and ends at the first fault.
struct Replies {
  std::vector<Buffer> values;
  std::size_t left = 0;
  Done<std::vector<Buffer>> done;  // Empty once it has been called.

  void add(std::size_t position, Result<Buffer> reply) {
    if (!done) return;
    if (!reply.ok()) return std::exchange(done, nullptr)(reply.status());
    values[position] = std::move(*reply);
    if (--left == 0) std::exchange(done, nullptr)(std::move(values));
  }
};

Status cluster_down(std::size_t seeds, const Status& failure) {
  if (failure.code == Code::kDenied) return failure;
  return fault(Code::kUnreachable,
               "cannot reach the cluster: none of its {} nodes answers ({}). Nothing was written. "
               "Start it with `tarn up`, or check TARN_CLUSTER",
               seeds, failure.message);
}

}  // namespace

Duration pause_after(int failures) { return std::min(failures * kPauseStep, kLongestPause); }

Cluster::Cluster(net::Transport& transport, std::vector<NodeId> seeds, ClientOptions options)
    : options_(std::move(options)),
      seeds_(std::move(seeds)),
      link_(transport, [this] { suspect_map(); }),
      cache_({}, options_.on_map),
      router_(link_, cache_.holders(), options_.deadline, options_.on_wait) {}

void Cluster::ask_seeds(std::size_t wave, const Status& failure, Done<> done) {
  const bool asked_all = wave > 1 && seeds_.size() <= kWaves.at(wave - 1);
  if (asked_all || seeds_.empty()) return give(done, cluster_down(seeds_.size(), failure));

  // From a random start, so that many clients don't all ask the same nodes.
  const std::size_t start = scheduler().random() % seeds_.size();
  std::vector<net::Request> requests;
  for (std::size_t step = 0; step < std::min(kWaves.at(wave), seeds_.size()); ++step) {
    const NodeId seed = seeds_[(start + step) % seeds_.size()];
    requests.push_back(net::request({.node = seed}, catalog::GetMap{}));
  }
  if (wave == 0 && options_.near) {
    requests = {net::request({.node = *options_.near}, catalog::GetMap{})};
  }

  struct Wave {
    std::size_t left = 0;
    Status failure;
    Done<> done;  // Empty once a seed has answered.
  };
  const auto state = std::make_shared<Wave>(Wave{requests.size(), failure, std::move(done)});
  const net::CallOptions patience = wave == 0 ? net::CallOptions{} : kPatienceToConnect;
  link_.call_each(std::move(requests), patience,
                  [this, wave, state](std::size_t, Result<Buffer> bytes) {
                    const auto reply = net::parse<catalog::GetMap::Reply>(std::move(bytes));
                    if (reply.ok()) learn(*reply);
                    if (!state->done) return;
                    if (map().version > 0) return std::exchange(state->done, nullptr)(Nothing{});
                    if (state->failure.code != Code::kDenied) state->failure = reply.status();
                    if (--state->left == 0) ask_seeds(wave + 1, state->failure, state->done);
                  });
}

void Cluster::learn(const catalog::GetMap::Reply& reply) {
  if (reply.map) cache_.learn(*reply.map);
  node_time_ = {reply.now_s, scheduler().now()};
}

std::uint32_t Cluster::unix_seconds() {
  const auto [then_s, when] = node_time_;
  const auto passed = std::chrono::floor<std::chrono::seconds>(scheduler().now() - when);
  return std::max<std::uint32_t>(scheduler().unix_seconds(), then_s + passed.count());
}

void Cluster::refresh_map(Done<> done) {
  call(catalog::ReadMap{}, [this, done = std::move(done)](const Result<catalog::ClusterMap>& map) {
    if (!map.ok()) return done(map.status());
    cache_.learn(*map);
    done(Nothing{});
  });
}

void Cluster::suspect_map() {
  const Time now = scheduler().now();
  if (map().members.empty() || now < next_map_check_) return;
  next_map_check_ = now + kMapCheckInterval;
  // A node that has just started gives the cluster's first map, so seeds may be newer than it.
  std::vector<NodeId> nodes;
  for (const catalog::Member& member : map().members) nodes.push_back(member.id);
  std::ranges::copy_if(seeds_, std::back_inserter(nodes),
                       [this](NodeId seed) { return map().members.back().id < seed; });
  const NodeId any = nodes[scheduler().random() % nodes.size()];
  // Quietly, or its failure would lead to another check, and so on while the client is idle.
  link_.call_quietly(
      net::request({.node = options_.near.value_or(any)}, catalog::GetMap{map().version}),
      [this](Result<Buffer> bytes) {
        const auto reply = net::parse<catalog::GetMap::Reply>(std::move(bytes));
        reply.ok() ? learn(*reply) : find_seeds();
      });
}

void Cluster::await_map(std::function<bool(const catalog::ClusterMap&)> is_new_enough,
                        Done<> then) {
  struct Wait {
    Cluster& cluster;
    std::function<bool(const catalog::ClusterMap&)> is_new_enough;
    Done<> then;
    int looks = 0;
    Duration spent{};

    void operator()() {
      if (is_new_enough(cluster.map())) return then(Nothing{});
      if (cluster.link_.is_time_to_give_up(spent, cluster.options_.deadline)) {
        return then(fault(Code::kNoMajority,
                          "the cluster's groups have split, and the catalog doesn't say how"));
      }
      cluster.fetch_map();
      const Duration pause = std::max<Duration>(pause_after(looks++), 1ms);
      spent += pause;
      cluster.scheduler().after(pause, *this);
    }
  };
  Wait{*this, std::move(is_new_enough), std::move(then)}();
}

// Any node may have it, but only the catalog surely does.
void Cluster::fetch_map() {
  suspect_map();
  if (!std::exchange(fetching_map_, true))
    refresh_map([this](const Result<Nothing>&) { fetching_map_ = false; });
}

void Cluster::find_seeds() {
  if (!options_.find_seeds || std::exchange(finding_seeds_, true)) return;
  options_.find_seeds(lifetime_.guard([this](Result<std::vector<NodeId>> seeds) {
    if (seeds.ok()) seeds_ = std::move(*seeds);
    scheduler().after(kSeedCheckInterval, [this] { finding_seeds_ = false; });
  }));
}

void Cluster::attempt(const Call& call, Done<Buffer> done) {
  if (!catalog::has_group(map(), call.group)) fetch_map();
  router_.call(call.group, call.request,
               [this, call, done = std::move(done)](Result<Buffer> reply) {
                 on_reply(call, std::move(reply), done);
               });
}

void Cluster::attempt_all(std::vector<Call> calls, Done<std::vector<Buffer>> done) {
  if (calls.empty()) return give(std::move(done), std::vector<Buffer>{});
  std::vector<std::pair<GroupId, net::Request>> requests;
  requests.reserve(calls.size());
  for (const Call& call : calls) requests.emplace_back(call.group, call.request);
  const auto replies = std::make_shared<Replies>(
      Replies{std::vector<Buffer>(calls.size()), calls.size(), std::move(done)});
  router_.call_each(std::move(requests), [this, calls = std::move(calls), replies](
                                             std::size_t position, Result<Buffer> reply) {
    on_reply(calls[position], std::move(reply),
             [replies, position](Result<Buffer> last) { replies->add(position, std::move(last)); });
  });
}

void Cluster::make_room(catalog::RoomFor need, std::function<void(bool)> then) {
  awaiting_room_[need].push_back(std::move(then));
  if (awaiting_room_[need].size() > 1) return;
  call(catalog::MakeRoom{need, class_}, [this, need](const Result<bool>& answer) {
    const bool is_coming = answer.ok() && *answer;
    scheduler().after(is_coming ? 2 * kPauseForSpace : Duration{}, [this, need, is_coming] {
      for (const auto& waiter : std::exchange(awaiting_room_[need], {})) waiter(is_coming);
    });
  });
}

// Room is always coming while other programs keep removing arrays, and they may keep taking it.
void Cluster::await_room(Time since, const Status& refusal, std::function<void(bool)> then) {
  const Duration waited = scheduler().now() - since;
  if (waited >= std::max(options_.deadline, kTimeToPurgeAll)) return then(false);
  if (options_.on_wait && waited >= blocks::kLongWait) options_.on_wait(refusal);
  make_room(catalog::RoomFor::kWrite, std::move(then));
}

void Cluster::on_reply(Call call, Result<Buffer> reply, const Done<Buffer>& done) {
  if (reply.code() == Code::kSplit) {
    return await_map(
        [group = call.group](const auto& map) { return catalog::is_retired(map, group); },
        [reply, done](const Result<Nothing>& known) {
          known.ok() ? done(reply) : done(known.status());
        });
  }
  Duration pause = kPauseForSpace;
  const net::Method method = call.request.method;
  // The catalog says kNoMajority of a data group that its answer waits for.
  const bool is_busy = reply.code() == Code::kBusy ||
                       (reply.code() == Code::kNoMajority && call.group == kCatalogGroup);
  if ((method == blocks::Element::kMethod || method == blocks::Lock::kMethod) &&
      reply.status().reason == Reason::kNoRoomToWait) {
    // These wait their turn however long, so they wait here if they can't there.
    pause = kPauseForRoomToWait;
    call.busy_until = scheduler().now() + options_.deadline;
  } else if (is_busy && scheduler().now() < call.busy_until) {
    pause = pause_after(++call.refusals);
  } else if (reply.code() != Code::kNoSpace || method == catalog::MakeRoom::kMethod) {
    return done(std::move(reply));
  } else if (++call.pauses_for_space > kMostPausesForSpace) {
    call.pauses_for_space = 0;
    if (!call.without_room_since) call.without_room_since = scheduler().now();
    return await_room(*call.without_room_since, reply.status(),
                      [this, call, reply, done](bool is_coming) {
                        is_coming ? attempt(call, done) : done(reply);
                      });
  }
  scheduler().after(pause, [this, call = std::move(call), done] { attempt(call, done); });
}

}  // namespace tarn::store
