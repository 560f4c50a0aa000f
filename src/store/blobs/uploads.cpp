#include "store/blobs/uploads.hpp"

#include <algorithm>

namespace tarn::blobs {
namespace {

constexpr std::uint64_t kMaxUnansweredBytes = std::uint64_t{256} << 20;
constexpr std::size_t kMostArrears = std::size_t{1} << 18;  // For each destination.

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

void Uploads::Destination::begin_copy(std::uint64_t bytes, Time now) {
  if (pending_copies++ == 0) progressed = now;
  pending_bytes += bytes;
}

void Uploads::Destination::end_copy(std::uint64_t bytes, bool succeeded, Time began, Time now) {
  delay += (now - began - delay) / 8;
  --pending_copies;
  pending_bytes -= bytes;
  progressed = now;
  failing = !succeeded;
}

void Uploads::Destination::end_lag(const BlobKey& key) {
  if (--lag_copies[key.id.call] == 0) lag_copies.erase(key.id.call);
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
  for (const auto& [node, destination] : destinations_)
    count += destination.pending_copies + destination.arrears.size();
  return count;
}

// A holder may know of members that this node doesn't. They get copies too.
void Uploads::take_view(const SharedSpread& spread, const replication::Membership& members) {
  if (std::ranges::count(spread->views, members) > 0) return;
  spread->views.push_back(members);
  const std::optional<NodeId> put_off = choose_put_off(*spread);
  for (const NodeId node : everyone_in(members)) {
    if (!spread->targets.try_emplace(node).second) continue;
    const Destination& destination = destinations_[node];
    if (can_spare(node, members)) continue;
    if (node == put_off) {
      spread->targets[node].state = Target::State::kPutOff;
      short_handed_.push_back(spread);
      plan_review();
      continue;
    }
    // A stalled node gets enough to show when it is back. It repairs the rest by itself.
    if (!is_stalled(destination) || destination.pending_bytes < replica_.options.lag_bytes / 8)
      send(spread, node);
  }
}

void Uploads::send(const SharedSpread& spread, NodeId node) {
  spread->targets[node].state = Target::State::kPending;
  Destination& destination = destinations_[node];
  const Time began = replica_.scheduler().now();
  destination.begin_copy(weight_of(spread->blob), began);

  auto done = [this, spread, node, began](const Result<replication::Membership>& reply) {
    on_copied(spread, node, began, reply);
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

void Uploads::send_those(const SharedSpread& spread, Target::State state) {
  for (const auto& [node, target] : spread->targets)
    if (target.state == state) send(spread, node);
}

void Uploads::on_copied(const SharedSpread& spread, NodeId node, Time began,
                        const Result<replication::Membership>& reply) {
  spread->targets[node] = {reply.ok() ? Target::State::kDurable : Target::State::kFailed,
                           reply.status()};
  Destination& destination = destinations_[node];
  destination.end_copy(weight_of(spread->blob), reply.ok(), began, replica_.scheduler().now());

  if (spread->done) {
    if (reply.ok()) take_view(spread, *reply);
    decide(spread);
  } else {
    destination.lag_bytes -= weight_of(spread->blob);
    destination.end_lag(spread->key);
  }
  send_arrears(node);
  release_held();
}

// They fill the gaps between other copies, which cost nobody a read. A node that counts as down
// repairs them by itself.
void Uploads::send_arrears(NodeId node) {
  Destination& destination = destinations_[node];
  if (destination.failing || replica_.transport.avoids(node)) {
    for (const Arrear& arrear : destination.arrears) destination.end_lag(arrear.key);
    destination.arrears.clear();
  }
  while (!destination.arrears.empty() &&
         destination.pending_bytes <= replica_.options.lag_bytes / 4) {
    const Arrear arrear = destination.arrears.front();
    destination.arrears.pop_front();
    ++destination.arrears_under_way;
    const Time began = replica_.scheduler().now();
    destination.begin_copy(arrear.bytes, began);
    Done<> done = [this, node, arrear, began](const Result<Nothing>& reply) {
      Destination& collector = destinations_[node];
      --collector.arrears_under_way;
      collector.end_copy(arrear.bytes, reply.ok(), began, replica_.scheduler().now());
      collector.end_lag(arrear.key);
      send_arrears(node);
      release_held();
    };
    if (node == replica_.self) {
      repair_.collect(arrear.key, node, std::move(done));
    } else {
      net::call(replica_.transport, {node}, Collect{arrear.key}, kBlobCall, std::move(done));
    }
  }
}

void Uploads::decide(const SharedSpread& spread) {
  if (spread->has(Target::State::kPutOff) && !can_do_with_two(*spread))
    send_those(spread, Target::State::kPutOff);
  if (spread->is_durable()) {
    if (!must_wait(*spread)) return answer(*spread, Nothing{});
    if (std::ranges::count(held_, spread) == 0) held_.push_back(spread);
    return plan_review();
  }
  if (spread->has(Target::State::kFailed) || !spread->has(Target::State::kPending))
    send_those(spread, Target::State::kSkipped);
  if (!spread->has(Target::State::kPending)) answer(*spread, spread->explain_failure());
}

void Uploads::answer(Spread& spread, Result<Nothing> result) {
  unanswered_bytes_ -= weight_of(spread.blob);
  for (const auto& [node, target] : spread.targets) {
    if (target.state != Target::State::kPending && target.state != Target::State::kPutOff) continue;
    Destination& destination = destinations_[node];
    ++destination.lag_copies[spread.key.id.call];
    if (target.state == Target::State::kPending) {
      destination.lag_bytes += weight_of(spread.blob);
    } else {
      destination.arrears.push_back({spread.key, weight_of(spread.blob)});
      send_arrears(node);
    }
  }
  replica_.scheduler().post(
      [done = std::exchange(spread.done, nullptr), result = std::move(result)] { done(result); });
}

bool Uploads::is_stalled(const Destination& destination) const {
  return destination.failing ||
         (destination.pending_copies > 0 &&
          replica_.scheduler().now() - destination.progressed >= replica_.options.stall_after);
}

// A slow node counts as down while a majority of others work, and later repairs what it has missed.
bool Uploads::can_spare(NodeId node, const replication::Membership& members) const {
  if (!replica_.transport.avoids(node)) return false;
  return replication::most_voters(members, [&](NodeId voter) {
    const auto found = destinations_.find(voter);
    return !replica_.transport.avoids(voter) &&
           (found == destinations_.end() || !is_stalled(found->second));
  });
}

// The voter that is behind: half of the lag is left for the copies that are on their way already.
// Or else a slow machine leaves its slower peer to fetch from the other, unless the upload would
// then wait twice as long for its own disk.
std::optional<NodeId> Uploads::choose_put_off(const Spread& spread) const {
  const replication::Membership& members = spread.views.front();
  if (spread.views.size() > 1 || is_changing(members) || members.voters.size() < 3) return {};
  std::optional<NodeId> behind;
  std::pair<Duration, NodeId> slower{Duration::min(), {}};
  for (const NodeId voter : members.voters) {
    const auto found = destinations_.find(voter);
    if (found == destinations_.end() || replica_.transport.avoids(voter)) return {};
    const Destination& destination = found->second;
    if (is_stalled(destination) || destination.arrears.size() >= kMostArrears) return {};
    if (destination.lag_bytes > replica_.options.lag_bytes / 2 && std::exchange(behind, voter))
      return {};
    if (voter != replica_.self) slower = std::max(slower, {destination.delay, voter});
  }
  if (behind || !spread.yields || !replica_.options.is_slow()) return behind;
  if (destinations_.at(replica_.self).delay > 2 * slower.first) return {};
  return slower.second;
}

bool Uploads::can_do_with_two(const Spread& spread) const {
  return spread.views.size() == 1 && std::ranges::none_of(spread.targets, [&](const auto& target) {
           const Target::State state = target.second.state;
           return state == Target::State::kFailed ||
                  (state == Target::State::kPending && is_stalled(destinations_.at(target.first)));
         });
}

bool Uploads::must_wait(const Spread& spread) const {
  // A member that lacks blobs holds up a change, so then each gets its copy first, unless it counts
  // as down.
  const bool changing = std::ranges::any_of(spread.views, is_changing);
  // No transaction ends before the one before it is everywhere. Its last blobs see to that, so that
  // the loop that uploads the rest need not wait.
  const bool is_last = spread.sequel == Sequel::kNone;
  const CallId& call = spread.key.id.call;
  return std::ranges::any_of(spread.targets, [&](const auto& target) {
    const Destination& destination = destinations_.at(target.first);
    const bool is_pending = target.second.state == Target::State::kPending;
    const bool lags =
        is_pending || target.second.state == Target::State::kPutOff || destination.has_arrears();
    if (!lags || is_stalled(destination)) return false;
    if (replica_.transport.avoids(target.first)) return false;
    const auto oldest = destination.lag_copies.lower_bound(CallId{.session = call.session});
    return changing ||
           (is_pending &&
            destination.lag_bytes + weight_of(spread.blob) > replica_.options.lag_bytes) ||
           (is_last && oldest != destination.lag_copies.end() && oldest->first < call);
  });
}

void Uploads::release_held() {
  std::erase_if(held_, [this](const SharedSpread& spread) {
    if (!spread->done || !spread->is_durable()) return true;
    if (must_wait(*spread)) return false;
    answer(*spread, Nothing{});
    return true;
  });
}

// No message tells of a stall.
void Uploads::review() {
  review_planned_ = false;
  for (const std::weak_ptr<Spread>& entry : std::exchange(short_handed_, {})) {
    const SharedSpread spread = entry.lock();
    if (!spread || !spread->done || !spread->has(Target::State::kPutOff)) continue;
    short_handed_.push_back(spread);
    decide(spread);
  }
  release_held();
  if (!held_.empty() || !short_handed_.empty()) plan_review();
}

void Uploads::plan_review() {
  if (std::exchange(review_planned_, true)) return;
  replica_.scheduler().after(replica_.options.stall_after / 8, [this] { review(); });
}

}  // namespace tarn::blobs
