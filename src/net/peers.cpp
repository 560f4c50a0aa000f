#include "net/peers.hpp"

#include <algorithm>

#include "net/config/ranks.hpp"
#include "net/tcp.hpp"
#include "net/weakly.hpp"

namespace tarn::net {
namespace {

constexpr Duration kFallBackFor = std::chrono::minutes(1);

Status another_copy() {
  return {Code::kDenied,
          "it serves another copy of the cluster's folder than this program began with; start "
          "again with a cluster.toml that lists every node of one copy",
          Reason::kOtherCopy};
}

}  // namespace

void Peers::set_nodes(std::vector<config::Node> nodes) {
  std::ranges::sort(nodes, {}, &config::Node::id);
  for (const config::Node& old : std::exchange(nodes_, std::move(nodes))) {
    const auto rank = rank_of(old.id);
    if (rank && nodes_[*rank].host == old.host && nodes_[*rank].port == old.port) continue;
    const auto gone = slots_.extract(old.id);
    if (!gone) continue;
    for (const Slot& slot : gone.mapped()) {
      for (const auto& link : {slot.link.lock(), slot.spare.lock()})
        if (link) link->close({Code::kUnreachable, "it has moved, or left the cluster"});
    }
  }
}

std::optional<std::size_t> Peers::rank_of(NodeId node) const {
  return config::rank_in(nodes_, node);
}

std::string Peers::name_of(Address address) const {
  const auto rank = rank_of(address.node);
  if (!rank) return net::name_of(address);
  return (address.program == ProgramId{} ? "" : "the worker on ") + describe(nodes_[*rank]);
}

std::shared_ptr<Link> Peers::Slot::best() const {
  const auto if_usable = [](const std::shared_ptr<Link>& one) {
    return one && one->usable() ? one : nullptr;
  };
  auto first = if_usable(link.lock());
  if (first && first->was_opened()) return first;
  const auto second = if_usable(spare.lock());
  return second ? second : first;
}

Result<Link*> Peers::link_to(NodeId node, Lane lane, std::size_t index) {
  if (const auto slots = slots_.find(node); slots != slots_.end()) {
    if (const auto link = slots->second.at(static_cast<std::size_t>(lane) + index).best())
      return link.get();
  }
  const auto rank = rank_of(node);
  if (!rank) return fault(Code::kUnreachable, "the cluster has no node {}", number(node));
  Slot& slot = slot_for(node, lane, index);
  if (Status due = slot.back_off.check(loop_.now()); !due.ok()) return due;
  const auto link = endpoint_.add_link({.caller = {.role = Caller::Role::kNode, .address = {node}},
                                        .lane = lane,
                                        .name = describe(nodes_[*rank])});
  slot = {.link = link, .dialled = true, .back_off = slot.back_off};
  link->await(dial(nodes_[*rank], lane, {},
                   [this, index, link = link.get()](Result<Connection> connection) {
                     note_dial(link->peer(), index, connection.status());
                     if (connection.ok() && connection->fell_back) retry_large_packets_later(*link);
                     connection.ok() ? open_when_secure(loop_, *link, std::move(*connection))
                                     : link->close(connection.status());
                   }));
  return link.get();
}

// The loss may have been brief, and nodes stay connected for months.
void Peers::retry_large_packets_later(Link& link) {
  if (credentials_.self.role != Caller::Role::kNode) return;
  loop_.after(kFallBackFor, weakly(link.weak_from_this(), [&link] { link.retire(); }));
}

// A node that returns calls its peers, which ends their pauses. It can't call clients.
void Peers::note_dial(const Peer& peer, std::size_t index, const Status& outcome) {
  if (credentials_.self.role != Caller::Role::kNode) return;
  BackOff& back_off = slot_for(peer.caller.address.node, peer.lane, index).back_off;
  if (outcome.ok()) {
    back_off = {};
  } else {
    back_off.note_failure(loss_of(peer, outcome), loop_.now(), loop_.random());
  }
}

const Stream* Peers::control_stream(NodeId node) const {
  const auto slots = slots_.find(node);
  const auto link = slots == slots_.end()
                        ? nullptr
                        : slots->second[static_cast<std::size_t>(Lane::kControl)].best();
  return link ? link->stream() : nullptr;
}

// Only a connection to another machine is encrypted.
Link* Peers::best_save_link(NodeId node) {
  const Stream* control = control_stream(node);
  if (control == nullptr || !control->is_encrypted()) return nullptr;
  Link* best = nullptr;
  ++save_turn_;
  for (std::size_t k = 0; k < kSaveLinksToPeer; ++k) {
    const auto link = link_to(node, Lane::kSaves, (save_turn_ + k) % kSaveLinksToPeer);
    if (!link.ok() || !(*link)->was_opened()) continue;
    if (best == nullptr || (*link)->queued_bytes() < best->queued_bytes()) best = *link;
  }
  return best;
}

void Peers::dial_shortcut(NodeId node, Lane lane, Shortcut shortcut, Done<Connection> done) {
  const auto rank = rank_of(node);
  if (!rank) return done(fault(Code::kUnreachable, "the cluster has no node {}", number(node)));
  const auto attempt = dialling_.emplace(dialling_.end());
  *attempt = dial(nodes_[*rank], lane, std::move(shortcut),
                  [this, attempt, done = std::move(done)](Result<Connection> connection) {
                    dialling_.erase(attempt);
                    done(std::move(connection));
                  });
}

// A user's cluster.toml lies outside the folder, and doesn't say which copy it is for.
bool Peers::is_same_copy(std::uint64_t home) {
  if (first_home_ == 0) first_home_ = home;
  return home == 0 || home == first_home_;
}

// Once any node has taken this end's key, one that doesn't belong with it is as good as down.
std::shared_ptr<void> Peers::dial(const config::Node& node, Lane lane, Shortcut shortcut,
                                  Done<Connection> done) {
  return net::dial(
      loop_, credentials_, node, lane, std::move(shortcut),
      [this, done = std::move(done)](Result<Connection> connection) {
        was_admitted_ = was_admitted_ || connection.ok();
        if (connection.ok() && !is_same_copy(connection->home)) return done(another_copy());
        if (connection.code() != Code::kInvalid) return done(std::move(connection));
        Status why = connection.status();
        why.code = was_admitted_ ? Code::kUnreachable : Code::kDenied;
        if (why.reason == Reason::kNone) why.reason = Reason::kRefusesConnection;
        done(was_admitted_ ? reworded(why, "it refuses the connection: {}", why.message) : why);
      });
}

void Peers::offer(const std::shared_ptr<Link>& link) {
  was_admitted_ = true;
  const NodeId node = link->peer().caller.address.node;
  for (Slot& lane : slots_[node]) lane.back_off = {};
  if (link->peer().lane == Lane::kSaves) return;
  Slot& slot = slot_for(node, link->peer().lane);
  if (const auto present = slot.link.lock(); present && present->usable()) {
    // When two nodes dial each other at once, both keep the connection of the lower.
    if (slot.dialled && credentials_.self.address.node < node) {
      slot.spare = link;
      return;
    }
    present->retire();
  }
  slot = {link, false};
}

}  // namespace tarn::net
