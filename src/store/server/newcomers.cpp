#include "store/server/newcomers.hpp"

#include <algorithm>

#include "store/catalog/gather.hpp"
#include "store/catalog/rights.hpp"

namespace tarn::server {
namespace {

constexpr Duration kBetweenDoubts = std::chrono::milliseconds(250);
constexpr Duration kBetweenAppeals = std::chrono::seconds(2);
constexpr net::CallOptions kAskOptions{.timeout = std::chrono::seconds(2)};
constexpr net::CallOptions kIntroduceOptions{.timeout = std::chrono::seconds(5)};

std::set<NodeId> members_of(const catalog::ClusterMap& map) {
  std::set<NodeId> members;
  for (const catalog::Member& member : map.members) members.insert(member.id);
  return members;
}

}  // namespace

Newcomers::Newcomers(NodeId self, net::Transport& transport, Door& door,
                     const replication::Host& host, catalog::Service& catalog,
                     std::function<void(Status)> shut_out)
    : self_(self),
      transport_(transport),
      door_(door),
      host_(host),
      catalog_(catalog),
      shut_out_(std::move(shut_out)) {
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
  net::serve<GetLastMember>(
      transport, [this](const net::Caller& caller, GetLastMember request, Done<NodeId> done) {
        if (Status status = check(caller, request.founding); !status.ok()) return done(status);
        const std::optional<NodeId> last = last_member();
        last ? done(*last) : done(fault(Code::kBusy, "the node remembers no map"));
      });
}

Status Newcomers::check(const net::Caller& caller, replication::FoundingId founding) const {
  if (caller.role != net::Caller::Role::kNode)
    return fault(Code::kDenied, "only nodes may ask who is a member");
  if (door_.is_open() && founding == host_.founding()) return {};
  return fault(Code::kBusy, "the node has not joined this founding of the cluster");
}

std::optional<NodeId> Newcomers::last_member() {
  const catalog::ClusterMap* map = catalog_.last_map();
  if (map == nullptr || map->members.empty()) return std::nullopt;
  // A catalog that has gone back may need a node that has left since.
  const NodeId cached = catalog_.map().members.back().id;
  return last_member_ = std::max({last_member_, map->members.back().id, cached, self_});
}

bool Newcomers::hears(NodeId node) { return trusts_all_ || node <= last_member().value_or(node); }

void Newcomers::doubt(NodeId node) {
  if (!doubted_.insert(node).second) return;
  transport_.send(net::request({node}, Doubt{host_.founding()}));
  transport_.scheduler().after(kBetweenDoubts, [this, node] { doubted_.erase(node); });
}

// A node that has had no entries may just be about to be added.
void Newcomers::introduce_to(NodeId node) {
  if (!introducing_.insert(node).second) return;
  const catalog::ClusterMap* last = catalog_.last_map();
  const Introduce request{host_.founding(), members_of(last != nullptr ? *last : catalog_.map())};
  net::call(transport_, {node}, request, kIntroduceOptions,
            [this, node, was_member = !host_.is_blank()](const Result<bool>& heard) {
              introducing_.erase(node);
              if (heard.ok() && *heard && disowned_by_ == node) {
                disowned_by_.reset();
                shut_out_({});
              } else if (heard.ok() && !*heard && was_member && !disowned_by_) {
                disowned_by_ = node;
                shut_out_(fault(Code::kInvalid,
                                "the cluster does not know this node: it has left, or the others "
                                "were restored from a backup of before it was added. Its folder is "
                                "unchanged. Stop it, and add a new node in its place"));
              }
              if (disowned_by_ != node) return;
              transport_.scheduler().after(kBetweenAppeals, [this, node] { introduce_to(node); });
            });
}

void Newcomers::inquire(NodeId node, const Introduce& said, Done<bool> done) {
  if (hears(node)) return done(true);
  std::set<NodeId> peers = members_of(*catalog_.last_map());
  peers.erase(self_);
  struct Findings {
    bool catalog_has_answered = false;
    bool peers_have_left = false;  // So says the newcomer, and none has answered.
  };
  const auto found = std::make_shared<Findings>(
      Findings{.peers_have_left = std::ranges::none_of(
                   peers, [&](NodeId peer) { return said.members.contains(peer); })});
  const auto one_done =
      catalog::gather(peers.size() + 1, [this, node, found, done = std::move(done)](const Status&) {
        if (found->peers_have_left && !found->catalog_has_answered)
          last_member_ = std::max(last_member_, node);
        if (hears(node) || found->catalog_has_answered) return done(hears(node));
        done(fault(Code::kBusy, "no node that knows of node {} has answered", number(node)));
      });
  catalog_.rights().check({}, {.newest_map = true}, [found, one_done](const Status& heard) {
    found->catalog_has_answered = heard.ok();
    one_done({});
  });
  for (const NodeId peer : peers) {
    net::call(transport_, {peer}, GetLastMember{host_.founding()}, kAskOptions,
              [this, found, one_done](const Result<NodeId>& last) {
                if (last.ok()) last_member_ = std::max(last_member_, *last);
                if (last.code() != Code::kUnreachable) found->peers_have_left = false;
                one_done({});
              });
  }
}

}  // namespace tarn::server
