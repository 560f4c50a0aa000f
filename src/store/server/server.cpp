#include "store/server/server.hpp"

#include <algorithm>

#include "store/blobs/service.hpp"
#include "store/blocks/room.hpp"
#include "store/blocks/service.hpp"
#include "store/catalog/belonging.hpp"
#include "store/catalog/gather.hpp"
#include "store/catalog/lengths.hpp"
#include "store/catalog/placement.hpp"
#include "store/catalog/rights.hpp"
#include "store/server/door.hpp"
#include "store/server/founding.hpp"
#include "store/server/gate.hpp"
#include "store/server/readiness.hpp"

namespace tarn::server {

struct Server::Parts {
  Parts(NodeId self, net::Transport& unguarded, storage::Disk& disk, catalog::ClusterMap first,
        ServerOptions options)
      : self(self),
        disk(disk),
        door(unguarded),
        transport(
            door, [this]() -> catalog::Service& { return catalog; },
            [this](const CallId& lock) { return blocks.locked_by(lock); }),
        blobs(
            self, transport, disk, [this](GroupId group) { return host->members(group); },
            with_recovery(std::move(options.blobs))),
        host(replication::make_host(
            self, transport, disk, [this](GroupId group) { return make_state_machine(group); },
            with_witness(options.replication))),
        catalog(transport, *host, self, first, with_hooks(options.catalog, options.nodes)),
        blocks(
            self, transport, *host, blobs, [this](GroupId group) { return replicas_of(group); },
            with_rights(options.blocks),
            [this](auto handles, auto then) {
              catalog.lengths().check(std::move(handles), std::move(then));
            },
            [this](GroupId group) { catalog.rights().note_election(group); }),
        founding(self, unguarded, door, *host, Mark(disk, options.cluster, self), std::move(first),
                 {options.nodes, options.adopted, options.use_order, options.on_joined}) {}

  blobs::ServiceOptions with_recovery(blobs::ServiceOptions options) {
    options.caught_up = [this](GroupId group) { return host->caught_up(group); };
    return options;
  }

  blocks::ServiceOptions with_rights(blocks::ServiceOptions options) {
    options.rights_version = [this] { return transport.rights_version(); };
    return options;
  }

  replication::HostOptions with_witness(replication::HostOptions options) {
    options.on_rollback = [this](std::uint64_t sign) { catalog.report_rollback(sign); };
    options.may_meet = [this](GroupId group, NodeId stranger) {
      return catalog.belonging().may_meet(group, stranger);
    };
    options.on_turned_away = [this] { catalog.belonging().check(); };
    options.is_outsider = [this](NodeId node) {
      return node == self ? !catalog.belonging().standing().ok()
                          : !catalog.belonging().is_member(node);
    };
    return options;
  }

  catalog::ServiceOptions with_hooks(catalog::ServiceOptions options, std::vector<NodeId> listed) {
    options.listed = std::move(listed);
    options.on_drop = [this](GroupId group) { blobs.drop(group); };
    options.estates = [this] { return blocks.estates(); };
    options.disk_bytes = [this] { return blobs.capacity(); };
    options.disk_usage = [this] { return blobs.store().usage(); };
    options.disk_hangs = [this] { return !disk_health().ok(); };
    options.disk_is_full = [this] { return blobs.was_full_lately(); };
    options.disk_needs_room = [this] { return started && blobs.store().is_nearly_full(); };
    options.disk_has_just_refused = [this] { return started && blobs.store().has_just_refused(); };
    options.disk_was_short_lately = [this, for_others = options.disk_was_short_lately] {
      return for_others() || (started && blobs.store().was_crowded_lately());
    };
    options.leftovers = [this](const std::set<ArrayId>& arrays) {
      return started ? blocks.leftovers(arrays) : blocks::Leftovers{};
    };
    options.uploads = [this] { return started ? blocks.uploads() : catalog::BytesByUser{}; };
    options.check_room = [this](bool stays_tiny) {
      return blocks.room().admit_entry(kCatalogGroup, stays_tiny);
    };
    options.on_logged = [this](std::size_t bytes) { blocks.room().count(bytes); };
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

  std::vector<GroupId> force_recovery(const ForceRecovery& request) {
    if (request.only_recall_map) {
      if (door.is_open()) catalog.recall_map();
      return {};
    }
    if (!request.overruled.empty()) {
      for (const GroupId group : request.overruled)
        if (request.accept_loss && door.is_open()) host->overrule(group);
      return {};
    }
    founding.vouch();
    if (!door.is_open()) return {};
    if (request.accept_loss && request.newest_map) catalog.recall_map(*request.newest_map);
    for (const auto& [group, voters] : request.lost_groups) {
      if (request.accept_loss && std::ranges::count(voters, self) > 0)
        host->begin_again(group, voters);
    }
    for (const auto& [group, voters] : request.stranded_groups) {
      if (request.accept_loss && !voters.empty() && voters.front() == self &&
          std::ranges::count(request.revived_groups, group) == 0)
        host->replace_voters(group, voters);
    }
    if (request.accept_loss) {
      begin_orphans(request);
      host->expect_voters(request.voters);
    }
    return host->force_recovery(request.accept_loss);
  }

  // A forebear that resumes here may have further entries to commit, and retires after those.
  void begin_orphans(const ForceRecovery& request) {
    const std::map<GroupId, blocks::Estate> estates = blocks.estates();
    for (const auto& [group, orphan] : request.orphans) {
      const auto estate = estates.find(orphan.forebear);
      if (orphan.holder != self || estate == estates.end() ||
          std::ranges::count(orphan.voters, self) == 0 || host->applied_index(group) > 0)
        continue;
      const bool resumes = request.stranded_groups.contains(orphan.forebear) ||
                           std::ranges::count(replicas_of(orphan.forebear), self) > 0;
      if (!resumes || estate->second.children.count > 0)
        blocks.begin_from(orphan.forebear, group, orphan.voters);
    }
  }

  Status disk_health() const {
    const auto waited = std::chrono::duration_cast<std::chrono::seconds>(disk.longest_wait());
    if (waited < storage::kHungAfter) return {};
    return fault(Code::kIo, "the disk that holds {} has not answered for {} s", disk.path(),
                 waited.count());
  }

  Status starting() const {
    return fault(Code::kBusy, "node {} is still reading its disk. Try again shortly", number(self));
  }

  NodeId self;
  storage::Disk& disk;
  Door door;
  Gate transport;
  blobs::Service blobs;
  std::unique_ptr<replication::Host> host;
  catalog::Service catalog;
  blocks::Service blocks;
  Readiness readiness{self, transport.scheduler(), *host, catalog, blocks};
  Founding founding;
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
    parts_->started ? done(parts_->force_recovery(request)) : done(parts_->starting());
  });
}

Server::~Server() = default;

void Server::start(Done<> done) {
  Parts& parts = *parts_;
  Status status = parts.founding.read_mark();
  if (status.ok()) status = parts.blobs.start();
  if (!status.ok()) {
    return parts.transport.scheduler().post([status, done = std::move(done)] { done(status); });
  }
  parts.host->start(
      parts.founding.provenance(), [&parts, done = std::move(done)](Result<Nothing> started) {
        parts.catalog.read_last_map();
        if (started.ok())
          started = catalog::result_of(parts.founding.start(parts.blobs.status().blobs_held > 0));
        parts.started = started.ok();
        if (parts.started) parts.readiness.confirm_map();
        done(std::move(started));
      });
}

const catalog::ClusterMap& Server::map() const { return parts_->catalog.map(); }

Status Server::check_key(const std::string& user, std::uint32_t generation) {
  return parts_->catalog.rights().check_key(user, generation);
}

catalog::Allowances& Server::allowances() { return parts_->catalog.allowances(); }

void Server::tidy() {
  if (!parts_->started) return;
  parts_->catalog.tidy();
  parts_->blocks.tidy();
}

NodeStatus Server::status() {
  NodeStatus status{parts_->self,
                    map().version,
                    host().log_health(),
                    host().status(),
                    parts_->blobs.status(),
                    parts_->blocks.hot_blocks(),
                    parts_->readiness.incomplete()};
  status.is_full = parts_->blobs.was_full_lately();
  status.readers = parts_->blocks.readers();
  for (const auto& [group, estate] : estates())
    if (estate.is_undivided) status.undivided.insert(group);
  if (status.log_health.ok()) status.log_health = parts_->disk_health();
  const Status standing = parts_->catalog.belonging().standing();
  status.is_forgotten = !standing.ok();
  if (status.is_forgotten) status.log_health = standing;
  // Another founding's replicas and map must not be taken for the cluster's.
  if (const Status& refusal = parts_->founding.refusal(); !refusal.ok()) {
    status.map_version = 0;
    status.log_health = status.refusal = refusal;
    status.replicas.clear();
  }
  return status;
}

std::vector<BlobId> Server::blobs_in_use(GroupId group) const {
  return parts_->blocks.blobs_in_use(group);
}

std::map<GroupId, blocks::Estate> Server::estates() const { return parts_->blocks.estates(); }

const replication::Host& Server::host() const { return *parts_->host; }

}  // namespace tarn::server
