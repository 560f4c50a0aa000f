#include "store/client/replicas.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "store/catalog/gather.hpp"
#include "store/catalog/protocol.hpp"
#include "store/catalog/tiers.hpp"

namespace tarn::store {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPatience = 300ms;  // Grows with each pass over the replicas.
constexpr int kMostPatience = 4;
// With no more than this under way, uploads yield to nobody, and wait behind no large save.
constexpr std::size_t kBytesOfSmallSave = std::size_t{1} << 20;

Status no_majority(GroupId group, const std::set<std::uint32_t>& silent, const Status& last) {
  if (silent.empty()) {
    return fault(Code::kNoMajority, "no replica of group {} can serve: {}", number(group),
                 last.message);
  }
  return fault(Code::kNoMajority, "group {} needs 2 of its replicas, but node {} {} not answering",
               number(group), fmt::join(silent, " and node "), silent.size() > 1 ? "are" : "is");
}

}  // namespace

struct Replicas::Call {
  GroupId group{};
  net::Request request;
  bool is_read = false;
  Done<Buffer> done;

  std::deque<NodeId> untried{};  // In this pass.
  int unanswered = 0;
  bool has_ended = false;  // Or it has only to wait for the map.
  int passes = 0;
  Duration spent{};  // Time spent waiting for a node that is there doesn't count.
  std::optional<Time> without_room_since{};
  Status last_fault{};
  std::map<NodeId, Status> unable{};  // Replicas that will never be able to serve it.

  // Whether the fault is one replica's own, and lasting. An upload's faults speak for all of them.
  bool rules_out_replica(Code code) const {
    return is_read && (code == Code::kSnapshotLost || code == Code::kCorrupt || code == Code::kIo);
  }
  static bool may_pass(Code code) {
    return code == Code::kUnreachable || code == Code::kNotLeader || code == Code::kBusy ||
           code == Code::kCorrupt || code == Code::kNoMajority;
  }
};

void Replicas::read(const blocks::Read& request, Done<blocks::Read::Reply> done) {
  auto check = [wanted = request.wanted.size(), done = std::move(done)](Result<Buffer> bytes) {
    auto reply = net::parse<blocks::Read::Reply>(std::move(bytes));
    if (reply.ok() && (reply->size() > wanted || (reply->empty() && wanted > 0))) {
      return done(fault(Code::kInvalid, "asked for {} blocks and got {}", wanted, reply->size()));
    }
    done(std::move(reply));
  };
  start_pass(std::make_shared<Call>(Call{request.group, net::request({}, request), true, check}));
}

void Replicas::list_stamps(const blocks::ListStamps& request,
                           Done<blocks::ListStamps::Reply> done) {
  auto parse = [done = std::move(done)](Result<Buffer> bytes) {
    done(net::parse<blocks::ListStamps::Reply>(std::move(bytes)));
  };
  start_pass(std::make_shared<Call>(Call{request.group, net::request({}, request), true, parse}));
}

void Replicas::read_back(const blobs::ReadBack& request, Done<Buffer> done) {
  auto parse = [done = std::move(done)](Result<Buffer> bytes) {
    done(net::parse<Buffer>(std::move(bytes)));
  };
  start_pass(
      std::make_shared<Call>(Call{request.key.group, net::request({}, request), true, parse}));
}

void Replicas::upload(blobs::BlobKey key, blobs::Blob blob, blobs::Sequel sequel, Done<> done) {
  queued_.push_back({key, std::move(blob), sequel, std::move(done)});
  start_uploads();
}

void Replicas::start_uploads() {
  while (!queued_.empty() && bytes_in_flight_ < window_) {
    Upload upload = std::move(queued_.front());
    queued_.pop_front();
    const GroupId group = upload.key.group;
    const std::size_t bytes = upload.blob.bytes.size() + kBytesOfUploadState;
    bytes_in_flight_ += bytes;
    auto finish = [this, group, bytes, done = std::move(upload.done)](const Result<Buffer>& reply) {
      bytes_in_flight_ -= bytes;
      if (reply.code() == Code::kNoMajority) fail_queued(group, reply.status());
      start_uploads();
      done(catalog::result_of(reply.status()));
    };
    const blobs::Upload request{upload.key, upload.blob, upload.sequel,
                                bytes_in_flight_ > std::min(kBytesOfSmallSave, window_ / 4)};
    start_pass(std::make_shared<Call>(Call{group, net::request({}, request), false, finish}));
  }
}

// Otherwise each window of them would wait out a deadline of its own.
void Replicas::fail_queued(GroupId group, const Status& failure) {
  std::erase_if(queued_, [&](const Upload& upload) {
    if (upload.key.group == group) cluster_.give(upload.done, failure);
    return upload.key.group == group;
  });
}

void Replicas::start_pass(const std::shared_ptr<Call>& call) {
  std::vector<NodeId> nodes = catalog::holders_of(cluster_.map(), call->group);
  if (nodes.empty()) {  // A worker may be told of a new group before its own map has it.
    return cluster_.refresh_map([this, call](const Result<Nothing>& refreshed) {
      if (catalog::has_group(cluster_.map(), call->group)) return start_pass(call);
      call->done(refreshed.ok() ? fault(Code::kInvalid, "there is no group {}", number(call->group))
                                : refreshed.status());
    });
  }
  std::erase_if(nodes, [&](NodeId node) { return call->unable.contains(node); });
  if (nodes.empty()) return call->done(call->unable.begin()->second);

  const NodeId leader = cluster_.leader_of(call->group);
  std::ranges::stable_sort(nodes, {}, [&](NodeId node) {
    const bool is_far = node != cluster_.options().near;
    return std::tuple(is_far && cluster_.transport().avoids(node),
                      cluster_.router().was_silent_lately(node), is_far, hedger_.is_late(node),
                      node != leader);
  });
  call->untried.assign(nodes.begin(), nodes.end());
  ++call->passes;
  try_next(call);
}

void Replicas::try_next(const std::shared_ptr<Call>& call) {
  if (call->untried.empty()) return call->unanswered == 0 ? end_pass(call) : void();
  const NodeId node = call->untried.front();
  call->untried.pop_front();
  call->request.to = {.node = node};
  const Duration patience = std::min(call->passes, kMostPatience) * kPatience;
  const Time sent = cluster_.scheduler().now();
  const auto hedge = [this, call] {
    return !call->has_ended && !call->untried.empty() && (try_next(call), true);
  };
  const bool may_hedge = call->is_read && node != cluster_.options().near;
  const auto ended = may_hedge ? hedger_.watch(node, hedge) : nullptr;
  ++call->unanswered;
  cluster_.transport().call(call->request, {.patience = patience}, [=, this](Result<Buffer> reply) {
    if (ended) ended(reply.ok());
    if (call->has_ended) return;
    if (--call->unanswered == 0)
      call->spent += std::min(cluster_.scheduler().now() - sent, 2 * patience);
    on_reply(call, node, std::move(reply));
  });
}

void Replicas::on_reply(const std::shared_ptr<Call>& call, NodeId node, Result<Buffer> reply) {
  const Code code = reply.code();
  if (code == Code::kSplit) {
    call->has_ended = true;
    return cluster_.await_map(
        [call](const catalog::ClusterMap& map) { return catalog::is_retired(map, call->group); },
        [call, reply](const Result<Nothing>& known) {
          known.ok() ? call->done(reply) : call->done(known.status());
        });
  }
  if (code == Code::kNoSpace && !call->is_read) {
    if (!call->without_room_since) call->without_room_since = cluster_.scheduler().now();
    return cluster_.await_room(
        *call->without_room_since, reply.status(),
        [this, call, reply](bool is_coming) { is_coming ? start_pass(call) : call->done(reply); });
  }
  if (call->rules_out_replica(code)) {
    call->unable[node] = reply.status();
  } else if (!Call::may_pass(code)) {
    call->has_ended = true;
    return call->done(std::move(reply));
  }
  if (code == Code::kUnreachable) cluster_.router().note_silence(node);
  call->last_fault = reply.status();
  try_next(call);
}

void Replicas::end_pass(const std::shared_ptr<Call>& call) {
  // Only the leader can tell a block that is lost from one that has been superseded.
  const auto leaders = call->unable.find(cluster_.leader_of(call->group));
  const bool is_lost = leaders != call->unable.end() && leaders->second.code == Code::kCorrupt;
  // To start again from a new snapshot is quicker than to wait for a replica that may have it.
  // But no new snapshot can be had while most replicas are silent, and a step can't start again.
  for (const auto& [node, failure] : call->unable) {
    if (failure.code == Code::kSnapshotLost && call->unable.size() > 1)
      return call->done(is_lost ? leaders->second : failure);
  }
  const Duration pause = pause_after(call->passes);
  call->spent += pause;
  if (cluster_.transport().is_time_to_give_up(call->spent, cluster_.options().deadline))
    return give_up(call);
  if (cluster_.options().on_wait && call->spent >= blocks::kLongWait)
    cluster_.options().on_wait(no_majority(call->group, {}, call->last_fault));
  cluster_.scheduler().after(pause, [this, call] { start_pass(call); });
}

// A replica that can't reach its peers gives kUnreachable too, so the faults so far don't say which
// nodes are silent.
void Replicas::give_up(const std::shared_ptr<Call>& call) {
  const std::vector<NodeId>& nodes = catalog::replicas_of(cluster_.map(), call->group);
  const auto silent = std::make_shared<std::set<std::uint32_t>>();
  const auto one_done = catalog::gather(nodes.size(), [call, silent](const Status&) {
    call->done(no_majority(call->group, *silent, call->last_fault));
  });
  for (const NodeId node : nodes) {
    net::call(cluster_.transport(), {.node = node}, catalog::GetMap{cluster_.map().version},
              {.patience = kPatience}, [=](const Result<catalog::GetMap::Reply>& reply) {
                if (!reply.ok()) silent->insert(number(node));
                one_done({});
              });
  }
}

}  // namespace tarn::store
