#include "store/server/newcomers.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "store/catalog/gather.hpp"
#include "store/catalog/rights.hpp"

namespace tarn::server {
namespace {

constexpr Duration kBetweenDoubts = std::chrono::milliseconds(250);
constexpr Duration kBetweenAppeals = std::chrono::milliseconds(500);
constexpr const char* kLeftOut = "left-out";  // An empty file.
constexpr net::CallOptions kNewcomerOptions{.timeout = std::chrono::seconds(2)};
constexpr net::CallOptions kIntroduceOptions{.timeout = std::chrono::seconds(5)};

std::set<NodeId> members_of(const catalog::ClusterMap& map) {
  std::set<NodeId> members;
  for (const catalog::Member& member : map.members) members.insert(member.id);
  return members;
}

Status undecided(NodeId node) {
  return fault(Code::kBusy, "no node that knows of node {} has answered", number(node));
}

}  // namespace

Newcomers::Newcomers(NodeId self, net::Transport& transport, Door& door,
                     const replication::Host& host, catalog::Service& catalog, Founding& founding,
                     storage::Disk& disk, NewcomersOptions options)
    : self_(self),
      transport_(transport),
      door_(door),
      host_(host),
      catalog_(catalog),
      founding_(founding),
      disk_(disk),
      options_(std::move(options)) {
  door.screen([this](NodeId node) {
    if (!hears(node)) doubt(node);
    return hears(node);
  });
  net::receive<Doubt>(transport, [this](const net::Caller& caller, Doubt doubt) {
    if (check(caller, doubt.founding).ok()) introduce_to(caller.address.node);
  });
  net::serve<Introduce>(transport, [this](const net::Caller& caller, Introduce said, auto done) {
    const Status status = check(caller, said.founding);
    status.ok() ? inquire(caller.address.node, said, std::move(done)) : done(status);
  });
  net::serve<Vouch>(transport, [this](const net::Caller& caller, Vouch request, Done<bool> done) {
    Status status = check(caller, request.founding);
    if (status.ok() && request.is_appeal && catalog_.last_map() == nullptr)
      status = fault(Code::kBusy, "the node remembers no map");
    if (status.ok() && request.is_appeal &&
        catalog_.last_map()->admission_of(request.node).value_or(request.admission) !=
            request.admission)
      return done(false);
    if (status.ok() && !knows(request.node) && is_leaving())
      status = fault(Code::kUnreachable, "the node may have left before the other came");
    status.ok() ? done(knows(request.node)) : done(status);
  });
}

Status Newcomers::start() {
  const auto names = disk_.list(kLeftOut);
  if (!names.ok() || names->empty()) return names.status();
  stay_out();
  is_appealing_ = true;
  transport_.scheduler().post([this] { appeal(); });
  return {};
}

void Newcomers::stay_out() {
  founding_.shut_out(fault(
      Code::kInvalid,
      "the cluster does not know this node: it has left, or the others were restored from a "
      "backup of before it was added. Its data is unchanged. Stop it, delete its folder, and add a "
      "new node. Only if the others' data is all lost, delete just {}/{} and restart it",
      disk_.path(), kLeftOut));
}

// The restore may have been undone. It gives up once it is denied again.
void Newcomers::appeal() {
  if (!is_appealing_) return;
  const catalog::ClusterMap* last = catalog_.last_map();
  std::set<NodeId> peers = members_of(last != nullptr ? *last : catalog_.map());
  peers.erase(self_);
  const auto answers = std::make_shared<std::map<bool, NodeId>>();
  const auto one_done = catalog::gather(peers.size() + 1, [this, answers](const Status&) {
    transport_.scheduler().after(kBetweenAppeals, [this] { appeal(); });
    if (!is_appealing_ || answers->size() != 1) return;
    const auto [is_known, peer] = *answers->begin();
    if (!is_known) return introduce_to(peer);
    is_appealing_ = false;
    transport_.scheduler().offload([&disk = disk_] { static_cast<void>(disk.remove(kLeftOut)); },
                                   [this] { founding_.shut_out({}); });
  });
  const std::uint64_t admission = last != nullptr ? last->admission_of(self_).value_or(0) : 0;
  for (const NodeId peer : peers) {
    net::call(transport_, {peer}, Vouch{founding_.id(), self_, true, admission}, kNewcomerOptions,
              [peer, answers, one_done](const Result<bool>& known) {
                if (known.ok()) answers->emplace(*known, peer);
                one_done({});
              });
  }
  one_done({});
}

Status Newcomers::check(const net::Caller& caller, replication::FoundingId founding) const {
  if (caller.role != net::Caller::Role::kNode)
    return fault(Code::kDenied, "only nodes may ask who is a member");
  if (door_.is_open() && founding == host_.founding()) return {};
  return fault(Code::kBusy, "the node has not joined this founding of the cluster");
}

bool Newcomers::knows(NodeId node) {
  if (node == self_ || known_.contains(node)) return true;
  // The cached map may be the older, if the catalog has gone back and needs a node that had left.
  known_.merge(members_of(catalog_.map()));
  if (const catalog::ClusterMap* last = catalog_.last_map()) known_.merge(members_of(*last));
  return known_.contains(node);
}

// A node that has left is sent no more maps, so its last may still list it.
bool Newcomers::is_leaving() const {
  const catalog::ClusterMap* last = catalog_.last_map();
  return last != nullptr && (last->leaving.contains(self_) || !members_of(*last).contains(self_));
}

bool Newcomers::is_listed(NodeId node) const {
  return std::ranges::count(options_.listed, node) > 0;
}

bool Newcomers::hears(NodeId node) {
  return trusts_all_ || (has_waited_ && catalog_.last_map() == nullptr) || knows(node);
}

// Nothing tells an older node that is gone for good from one that was restored and is yet to start.
void Newcomers::hesitate(NodeId node) {
  if (unproven_.empty())
    transport_.scheduler().after(options_.patience, [this] { has_waited_ = true; });
  if (unproven_.insert(node).second) spdlog::warn("{}", hesitation().message);
}

Status Newcomers::hesitation() {
  const auto unheard =
      std::ranges::find_if(unproven_, [this](NodeId node) { return !hears(node); });
  if (unheard == unproven_.end()) return {};
  return fault(Code::kBusy,
               "node {} knows nothing of node {}, which may be left from before a restore. It "
               "waits up to {} s for an older node to say. If nothing was restored, start the "
               "oldest member, and restart node {} with the current cluster.toml",
               number(self_), number(*unheard),
               std::chrono::duration_cast<std::chrono::seconds>(options_.patience).count(),
               number(self_));
}

void Newcomers::doubt(NodeId node) {
  if (!doubted_.insert(node).second) return;
  transport_.send(net::request({node}, Doubt{host_.founding()}));
  transport_.scheduler().after(kBetweenDoubts, [this, node] { doubted_.erase(node); });
}

// A node that has had no entries may just be about to be added.
void Newcomers::introduce_to(NodeId node) {
  if (!introducing_.insert(node).second) return;
  const catalog::ClusterMap* last = catalog_.last_map();
  Introduce request{founding_.id(), members_of(last != nullptr ? *last : catalog_.map())};
  request.is_appeal = is_appealing_;
  request.is_confirmed = options_.is_confirmed();
  net::call(transport_, {node}, request, kIntroduceOptions,
            [this, node, was_member = !host_.is_blank()](const Result<bool>& heard) {
              introducing_.erase(node);
              if (!heard.ok() || *heard || !was_member) return;
              is_appealing_ = false;
              stay_out();
              options_.on_denial();
              transport_.scheduler().offload(
                  [&disk = disk_] { static_cast<void>(disk.open(kLeftOut, {.create = true})); },
                  [] {});
            });
}

void Newcomers::inquire(NodeId node, const Introduce& said, Done<bool> done) {
  if (hears(node)) return done(true);
  if (catalog_.last_map() == nullptr) return inquire_without_map(node, said, std::move(done));
  std::set<NodeId> peers = members_of(*catalog_.last_map());
  peers.erase(self_);
  struct Findings {
    bool catalog_has_answered = false;
    bool peers_have_left = false;  // So says the newcomer, and none has answered.
  };
  const auto found = std::make_shared<Findings>(
      Findings{.peers_have_left = !said.is_appeal && std::ranges::none_of(peers, [&](NodeId peer) {
                 return said.members.contains(peer);
               })});
  const auto one_done = catalog::gather(
      peers.size() + 1,
      [this, node, found, is_confirmed = said.is_confirmed, done = std::move(done)](const Status&) {
        if (found->peers_have_left && !found->catalog_has_answered) {
          if (is_confirmed || is_listed(node) || has_waited_) known_.insert(node);
          if (!hears(node)) hesitate(node);
        }
        if (hears(node) || found->catalog_has_answered) return done(hears(node));
        done(undecided(node));
      });
  catalog_.rights().check({}, {.newest_map = true}, [found, one_done](const Status& heard) {
    found->catalog_has_answered = heard.ok();
    one_done({});
  });
  for (const NodeId peer : peers) {
    net::call(transport_, {peer}, Vouch{host_.founding(), node}, kNewcomerOptions,
              [this, node, found, one_done](const Result<bool>& known) {
                if (known.ok() && *known) known_.insert(node);
                if (known.code() != Code::kUnreachable) found->peers_have_left = false;
                one_done({});
              });
  }
}

// IDs rise, so if any other node was restored and is still a member, the oldest other member is
// one. A node that remembers nothing denies nobody.
void Newcomers::inquire_without_map(NodeId node, const Introduce& said, Done<bool> done) {
  if (said.is_confirmed) {
    known_.insert(node);
    return done(true);
  }
  std::set<NodeId> elders = members_of(catalog_.map());
  elders.erase(self_);
  const auto oldest = std::ranges::find_if(
      said.members, [this](NodeId id) { return id != self_ && is_listed(id); });
  if (oldest != said.members.end()) elders.insert(*oldest);
  const auto one_done =
      catalog::gather(elders.size() + 1, [this, node, done = std::move(done)](const Status&) {
        if (hears(node)) return done(true);
        hesitate(node);
        done(undecided(node));
      });
  for (const NodeId elder : elders) {
    net::call(transport_, {elder}, Vouch{host_.founding(), node}, kNewcomerOptions,
              [this, node, one_done](const Result<bool>& known) {
                if (known.ok() && *known) known_.insert(node);
                one_done({});
              });
  }
  one_done({});
}

}  // namespace tarn::server
