#include "store/blobs/uploads.hpp"

#include <algorithm>

namespace tarn::blobs {
namespace {

constexpr std::uint64_t kMaxUnansweredBytes = std::uint64_t{256} << 20;

// Counting whole pages bounds the number of small blobs too.
std::uint64_t weight_of(const Blob& blob) { return storage::round_up_to_page(blob.bytes.size()); }

// Faults that trying again will not cure.
bool is_lasting(Code code) {
  return code == Code::kNoSpace || code == Code::kIo || code == Code::kInvalid;
}

}  // namespace

bool Uploads::Spread::is_durable() const {
  return std::ranges::all_of(views, [&](const replication::Membership& view) {
    return replication::most_voters(
        view, [&](NodeId voter) { return targets.at(voter).state == Target::State::kDurable; });
  });
}

bool Uploads::Spread::has(Target::State state) const {
  return std::ranges::any_of(targets,
                             [&](const auto& target) { return target.second.state == state; });
}

Status Uploads::Spread::explain_failure() const {
  std::string causes;
  for (const auto& [node, target] : targets) {
    if (target.state == Target::State::kFailed)
      causes += fmt::format(" node{}: {}.", number(node), target.fault.message);
  }
  Code lasting = Code::kUnreachable;
  bool damaged = false;
  for (const auto& [node, target] : targets) {
    const Code code = target.fault.code;
    damaged = damaged || code == Code::kCorrupt;
    if (is_lasting(code) && lasting != Code::kNoSpace) lasting = code;
  }
  const bool hopeful = replication::most_voters(
      views.front(), [&](NodeId voter) { return !is_lasting(targets.at(voter).fault.code); });
  const Code passing = damaged ? Code::kCorrupt : Code::kUnreachable;
  const Code code = hopeful ? passing : lasting;
  return fault(
      code, "cannot store a block on two replicas of group {}.{} Nothing was saved{}",
      number(key.group), causes,
      code == Code::kNoSpace ? "; remove arrays that are no longer needed, or add disk" : "");
}

void Uploads::start(Upload upload, Done<> done) {
  auto& [key, blob, sequel, yields] = upload;
  Status status = storage::check_blob_size(blob.bytes.size());
  if (status.ok()) status = replica_.check_member(key.group);
  if (status.ok() && unanswered_bytes_ + weight_of(blob) > kMaxUnansweredBytes)
    status = fault(Code::kBusy, "node{} has too many uploads in hand", number(replica_.self));
  if (!status.ok())
    return replica_.scheduler().post([status, done = std::move(done)] { done(status); });

  unanswered_bytes_ += weight_of(blob);
  const auto spread =
      std::make_shared<Spread>(Spread{key, std::move(blob), sequel, yields, std::move(done)});
  take_view(spread, replica_.members_of(key.group));
  decide(spread);
}

std::uint64_t Uploads::copies_pending() const {
  std::uint64_t count = 0;
  for (const auto& [node, destination] : destinations_) count += destination.pending_copies;
  return count;
}

// A holder may know of members that this node doesn't. They get copies too.
void Uploads::take_view(const SharedSpread& spread, const replication::Membership& members) {
  if (std::ranges::count(spread->views, members) > 0) return;
  spread->views.push_back(members);
  for (const NodeId node : everyone_in(members)) {
    if (!spread->targets.try_emplace(node).second) continue;
    const Destination& destination = destinations_[node];
    if (can_spare(node, members)) continue;
    // A stalled node gets enough to show when it is back. It repairs the rest by itself.
    if (!is_stalled(destination) || destination.pending_bytes < replica_.options.lag_bytes / 8)
      send(spread, node);
  }
}

void Uploads::send(const SharedSpread& spread, NodeId node) {
  spread->targets[node].state = Target::State::kPending;
  Destination& destination = destinations_[node];
  if (destination.pending_copies++ == 0) destination.progressed = replica_.scheduler().now();
  destination.pending_bytes += weight_of(spread->blob);

  auto done = [this, spread, node](const Result<replication::Membership>& reply) {
    on_copied(spread, node, reply);
  };
  if (node == replica_.self)
    return replica_.keep_upload(spread->key, spread->blob, std::move(done), spread->sequel);
  net::Request copy = net::request(
      {node}, Copy{spread->key, spread->blob, spread->sequel, ++destination.copies_sent});
  if (spread->yields) copy.lane = net::Lane::kSaves;
  replica_.transport.call(std::move(copy), kBlobCall, [done](Result<Buffer> reply) {
    done(net::parse<Copy::Reply>(std::move(reply)));
  });
}

void Uploads::on_copied(const SharedSpread& spread, NodeId node,
                        const Result<replication::Membership>& reply) {
  spread->targets[node] = {reply.ok() ? Target::State::kDurable : Target::State::kFailed,
                           reply.status()};
  Destination& destination = destinations_[node];
  --destination.pending_copies;
  destination.pending_bytes -= weight_of(spread->blob);
  destination.progressed = replica_.scheduler().now();
  destination.failing = !reply.ok();

  if (spread->done) {
    if (reply.ok()) take_view(spread, *reply);
    decide(spread);
  } else {
    destination.lag_bytes -= weight_of(spread->blob);
    const CallId& call = spread->key.id.call;
    if (--destination.lag_copies[call] == 0) destination.lag_copies.erase(call);
  }
  release_held();
}

void Uploads::decide(const SharedSpread& spread) {
  if (spread->is_durable()) {
    if (!must_wait(*spread)) return answer(*spread, Nothing{});
    if (std::ranges::count(held_, spread) == 0) held_.push_back(spread);
    return;
  }
  if (spread->has(Target::State::kFailed) || !spread->has(Target::State::kPending)) {
    for (const auto& [node, target] : spread->targets) {
      if (target.state == Target::State::kSkipped) send(spread, node);
    }
  }
  if (!spread->has(Target::State::kPending)) answer(*spread, spread->explain_failure());
}

void Uploads::answer(Spread& spread, Result<Nothing> result) {
  unanswered_bytes_ -= weight_of(spread.blob);
  for (const auto& [node, target] : spread.targets) {
    if (target.state != Target::State::kPending) continue;
    destinations_[node].lag_bytes += weight_of(spread.blob);
    ++destinations_[node].lag_copies[spread.key.id.call];
  }
  replica_.scheduler().post(
      [done = std::exchange(spread.done, nullptr), result = std::move(result)] { done(result); });
}

bool Uploads::is_stalled(const Destination& destination) const {
  return destination.failing ||
         (destination.pending_copies > 0 &&
          replica_.scheduler().now() - destination.progressed >= replica_.options.stall_after);
}

// A slow node counts as down while two others work, and later repairs what it has missed.
bool Uploads::can_spare(NodeId node, const replication::Membership& members) const {
  if (!replica_.transport.avoids(node) || is_changing(members)) return false;
  return std::ranges::count_if(members.voters, [&](NodeId voter) {
           const auto found = destinations_.find(voter);
           return !replica_.transport.avoids(voter) &&
                  (found == destinations_.end() || !is_stalled(found->second));
         }) >= 2;
}

bool Uploads::must_wait(const Spread& spread) const {
  // A member that lacks blobs holds up a change, so then every live one gets its copy first.
  const bool changing = std::ranges::any_of(spread.views, is_changing);
  const CallId& call = spread.key.id.call;
  return std::ranges::any_of(spread.targets, [&](const auto& target) {
    const Destination& destination = destinations_.at(target.first);
    if (target.second.state != Target::State::kPending || is_stalled(destination)) return false;
    if (!changing && replica_.transport.avoids(target.first)) return false;
    const auto oldest = destination.lag_copies.lower_bound(CallId{.session = call.session});
    return changing ||
           destination.lag_bytes + weight_of(spread.blob) > replica_.options.lag_bytes ||
           (oldest != destination.lag_copies.end() && oldest->first < call);
  });
}

void Uploads::release_held() {
  std::erase_if(held_, [this](const SharedSpread& spread) {
    if (!spread->done || !spread->is_durable()) return true;
    if (must_wait(*spread)) return false;
    answer(*spread, Nothing{});
    return true;
  });
  if (held_.empty() || std::exchange(review_planned_, true)) return;
  replica_.scheduler().after(replica_.options.stall_after / 8, [this] {
    review_planned_ = false;
    release_held();
  });
}

}  // namespace tarn::blobs
