#include "store/server/server.hpp"

#include <algorithm>

#include "store/blobs/service.hpp"
#include "store/blocks/service.hpp"
#include "store/catalog/placement.hpp"
#include "store/catalog/rights.hpp"
#include "store/server/gate.hpp"
#include "store/server/readiness.hpp"

namespace tarn::server {

struct Server::Parts {
  Parts(NodeId self, net::Transport& unguarded, storage::Disk& disk, catalog::ClusterMap first,
        ServerOptions options)
      : self(self),
        transport(unguarded, [this]() -> catalog::Service& { return catalog; }),
        first(first),
        blobs(
            self, transport, disk, [this](GroupId group) { return host->members(group); },
            with_recovery(std::move(options.blobs))),
        host(replication::make_host(
            self, transport, disk, [this](GroupId group) { return make_state_machine(group); },
            options.replication)),
        catalog(transport, *host, self, std::move(first),
                with_blob_cleanup(std::move(options.catalog))),
        blocks(
            self, transport, *host, blobs, [this](GroupId group) { return replicas_of(group); },
            options.blocks) {}

  blobs::ServiceOptions with_recovery(blobs::ServiceOptions options) {
    options.caught_up = [this](GroupId group) { return host->caught_up(group); };
    return options;
  }

  catalog::ServiceOptions with_blob_cleanup(catalog::ServiceOptions options) {
    options.on_drop = [this](GroupId group) { blobs.drop(group); };
    options.groups_with_blobs = [this] {
      std::vector<GroupId> groups;
      if (!started) return groups;
      for (const auto& [group, missing] : blobs.status().missing) groups.push_back(group);
      return groups;
    };
    return options;
  }

  std::unique_ptr<replication::StateMachine> make_state_machine(GroupId group) {
    return group == kCatalogGroup ? catalog.make_state_machine() : blocks.make_state_machine(group);
  }

  std::vector<NodeId> replicas_of(GroupId group) const {
    const catalog::ClusterMap& map = catalog.map();
    return catalog::has_group(map, group) ? catalog::replicas_of(map, group)
                                          : std::vector<NodeId>{};
  }

  void bootstrap_first_groups() const {
    const auto bootstrap = [&](GroupId group) {
      const std::vector<NodeId>& voters = catalog::replicas_of(first, group);
      if (std::ranges::count(voters, self) > 0) host->bootstrap(group, voters);
    };
    bootstrap(kCatalogGroup);
    for (std::uint32_t group = 0; group < first.groups.size(); ++group) bootstrap(GroupId{group});
  }

  Status starting() const {
    return fault(Code::kBusy, "node {} is still reading its disk. Try again shortly", number(self));
  }

  NodeId self;
  Gate transport;
  catalog::ClusterMap first;
  blobs::Service blobs;
  std::unique_ptr<replication::Host> host;
  catalog::Service catalog;
  blocks::Service blocks;
  Readiness readiness{self, transport.scheduler(), *host, catalog, blocks};
  bool started = false;
};

Server::Server(NodeId self, net::Transport& transport, storage::Disk& disk,
               catalog::ClusterMap first, ServerOptions options)
    : parts_(std::make_unique<Parts>(self, transport, disk, std::move(first), std::move(options))) {
  net::serve<GetStatus>(transport, [this](const net::Caller&, GetStatus, Done<NodeStatus> done) {
    parts_->started ? done(status()) : done(parts_->starting());
  });
  net::serve<ForceRecovery>(transport, [this](const net::Caller& caller, ForceRecovery request,
                                              Done<std::vector<GroupId>> done) {
    if (caller.role != net::Caller::Role::kClient || !caller.user.empty()) {
      return done(
          fault(Code::kDenied, "only the operator's key may force recovery. Nothing has changed"));
    }
    parts_->started ? done(parts_->host->force_recovery(request.accept_loss))
                    : done(parts_->starting());
  });
}

Server::~Server() = default;

void Server::start(Done<> done) {
  Parts& parts = *parts_;
  if (const Status status = parts.blobs.start(); !status.ok()) {
    return parts.transport.scheduler().post([status, done = std::move(done)] { done(status); });
  }
  parts.bootstrap_first_groups();
  parts.host->start([&parts, done = std::move(done)](Result<Nothing> started) {
    parts.started = started.ok();
    if (parts.started) parts.readiness.confirm_map();
    done(std::move(started));
  });
}

const catalog::ClusterMap& Server::map() const { return parts_->catalog.map(); }

Status Server::check_key(const std::string& user, std::uint32_t generation) {
  return parts_->catalog.rights().check_key(user, generation);
}

NodeStatus Server::status() {
  return {parts_->self,
          map().version,
          host().log_health(),
          host().status(),
          parts_->blobs.status(),
          parts_->blocks.hot_blocks(),
          parts_->readiness.incomplete()};
}

const replication::Host& Server::host() const { return *parts_->host; }

}  // namespace tarn::server
