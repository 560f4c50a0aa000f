#include "store/client/client.hpp"

#include "base/layout/layout.hpp"
#include "store/catalog/directory.hpp"
#include "store/catalog/gather.hpp"
#include "store/catalog/limits.hpp"
#include "store/catalog/tiers.hpp"
#include "store/client/accepting.hpp"
#include "store/client/calls.hpp"
#include "store/client/claims.hpp"
#include "store/client/committer.hpp"
#include "store/client/confirming.hpp"
#include "store/client/copier.hpp"
#include "store/client/quota.hpp"
#include "store/client/removals.hpp"
#include "store/client/replicas.hpp"
#include "store/client/snapshots.hpp"
#include "store/client/staging.hpp"

namespace tarn::store {

using catalog::ArrayInfo;
using catalog::Outcome;

namespace {

constexpr int kMostListingSetbacks = 64;

struct Listing {
  catalog::List request;
  Done<std::vector<ArrayInfo>> done;
  std::map<std::string, ArrayInfo> so_far;
  int setbacks = 0;
};

void list_rest(Cluster& cluster, const std::shared_ptr<Listing>& listing) {
  cluster.call(listing->request, [&cluster, listing](Result<catalog::List::Reply> part) {
    if (!part.ok()) return listing->done(part.status());
    if (part->is_first) listing->so_far.clear();
    for (const std::string& name : part->gone) listing->so_far.erase(name);
    for (ArrayInfo& array : part->arrays) {
      ArrayInfo& known = listing->so_far[array.name];
      known = std::move(array);
    }
    if (part->is_last) {
      part->arrays.clear();
      for (auto& [name, array] : listing->so_far) part->arrays.push_back(std::move(array));
      return listing->done(std::move(part->arrays));
    }
    const auto before = std::exchange(listing->request.place, part->place);
    if (part->is_first || before->next == part->place.next) ++listing->setbacks;
    if (listing->setbacks < kMostListingSetbacks) return list_rest(cluster, listing);
    listing->done(
        fault(Code::kLimit,
              "arrays are being replaced faster than they can be listed. Give a longer prefix"));
  });
}

Done<Outcome> telling_if_found(Done<bool> done) {
  return [done = std::move(done)](const Result<Outcome>& outcome) {
    const bool answered = outcome.ok() || outcome.code() == Code::kNotFound;
    answered ? done(outcome.ok()) : done(outcome.status());
  };
}

}  // namespace

struct Client::Parts {
  Parts(net::Transport& transport, std::vector<NodeId> seeds, ClientOptions options)
      : cluster(transport, std::move(seeds), std::move(options)) {}

  Cluster cluster;
  Leases leases{cluster};
  Background background{cluster.scheduler()};
  Calls calls{cluster, leases, background};
  Replicas replicas{cluster};
  Locker locker{cluster, leases, background};
  Snapshots snapshots{cluster, leases, locker};
  Committer committer{cluster, leases, background, calls};
};

Client::Client(net::Transport& transport, std::vector<NodeId> seeds, ClientOptions options)
    : parts_(std::make_unique<Parts>(transport, std::move(seeds), std::move(options))) {}

Client::~Client() = default;

Cluster& Client::cluster() { return parts_->cluster; }
Calls& Client::calls() { return parts_->calls; }
Replicas& Client::replicas() { return parts_->replicas; }

void Client::connect(Done<> done) { parts_->cluster.connect(std::move(done)); }

const catalog::ClusterMap& Client::map() const { return parts_->cluster.map(); }

NodeId Client::leader_of(GroupId group) const {
  return parts_->cluster.router().last_leader_of(group);
}

void Client::drain(Done<> done) {
  parts_->background.drain([this, done = std::move(done)](const Result<Nothing>&) {
    parts_->committer.forget_now();
    parts_->leases.report_dropped(parts_->background.start());
    parts_->background.drain(done);
  });
}

void Client::create(ArrayInfo array, Done<ArrayInfo> done) {
  catalog::Create create{array};
  edit_within_quota(
      parts_->cluster, parts_->calls, std::move(create),
      [array = std::move(array), done = std::move(done)](const Result<Outcome>& outcome) mutable {
        if (!outcome.ok()) return done(outcome.status());
        array.id = outcome->array;
        array.owner = outcome->owner;
        done(std::move(array));
      });
}

void Client::open(std::string name, Done<ArrayInfo> done) {
  if (const Status status = catalog::check_name(name); !status.ok()) {
    return parts_->cluster.give(std::move(done), status);
  }
  parts_->cluster.call(catalog::Open{std::move(name)}, [this, done = std::move(done)](
                                                           const Result<ArrayInfo>& array) {
    if (!array.ok()) return done(array);
    parts_->cluster.await_map(
        [layout = array->layout](const auto& map) { return catalog::has_groups_for(map, layout); },
        [array, done](const Result<Nothing>& known) {
          known.ok() ? done(array) : done(known.status());
        });
  });
}

void Client::remove(std::string name, Done<bool> done) {
  parts_->calls.edit(catalog::Remove{std::move(name)}, telling_if_found(std::move(done)));
}

void Client::remove_now(std::string name, Done<bool> done) {
  parts_->calls.edit(catalog::Remove{std::move(name), {.is_final = true}},
                     telling_if_found(std::move(done)));
}

void Client::copy(catalog::StartCopy start, Done<> done) {
  store::copy(*this, parts_->cluster, parts_->calls, std::move(start), std::move(done));
}

void Client::undelete(catalog::Undelete undelete, Done<> done) {
  edit_within_quota(parts_->cluster, parts_->calls, std::move(undelete),
                    ignoring_value<Outcome>(std::move(done)));
}

void Client::list_deleted(std::string prefix, Done<std::vector<ArrayInfo>> done) {
  prefix.resize(std::min(prefix.size(), catalog::kMaxNameBytes + 1));
  parts_->cluster.call(catalog::ListDeleted{std::move(prefix)}, std::move(done));
}

void Client::make_room(Done<bool> done) {
  parts_->cluster.make_room(catalog::RoomFor::kWorker, std::move(done));
}

void Client::rename(std::string from, std::string to, Done<> done) {
  parts_->calls.edit(catalog::Rename{std::move(from), std::move(to)},
                     ignoring_value<Outcome>(std::move(done)));
}

void Client::set_attributes(catalog::SetAttributes change, Done<> done) {
  parts_->calls.edit(std::move(change), ignoring_value<Outcome>(std::move(done)));
}

void Client::amend(catalog::Amend amend, Done<> done) {
  edit_within_quota(parts_->cluster, parts_->calls, std::move(amend),
                    ignoring_value<Outcome>(std::move(done)));
}

void Client::publish(catalog::Publish publish, const Unchanged& reads, Done<> done) {
  parts_->calls.edit(
      publish,
      [=, this, done = std::move(done)](const Result<Outcome>& outcome) {
        if (outcome.code() == Code::kSplit) return this->publish(publish, reads, done);
        done(catalog::result_of(outcome.status()));
      },
      inherited(reads, map()));
}

void Client::list(std::string prefix, Done<std::vector<ArrayInfo>> done) {
  if (prefix.size() > catalog::kMaxNameBytes) {
    return parts_->cluster.give(std::move(done), std::vector<ArrayInfo>{});
  }
  list_rest(parts_->cluster,
            std::make_shared<Listing>(Listing{{std::move(prefix)}, std::move(done)}));
}

void Client::names_of(std::set<ArrayId> arrays, Done<catalog::NamesOf::Reply> done) {
  parts_->cluster.call(catalog::NamesOf{std::move(arrays)}, std::move(done));
}

void Client::withdraw(const catalog::WithdrawClaim& claim) {
  parts_->cluster.call(claim, [](const Result<Nothing>&) {});
}

void Client::pause(const catalog::Pause& pause, Done<catalog::Pause::Reply> done) {
  parts_->cluster.call(pause, std::move(done));
}

void Client::accept(const ArrayInfo& array, Done<bool> done) {
  store::accept(parts_->cluster, parts_->calls, parts_->replicas, array, std::move(done));
}

void Client::spread_doubts(Done<> done) {
  parts_->cluster.call(catalog::SpreadDoubts{}, std::move(done));
}

void Client::list_doubted(Done<catalog::ListDoubted::Reply> done) {
  parts_->cluster.call(catalog::ListDoubted{}, std::move(done));
}

void Client::share(std::string name, std::string user, Right right, Done<> done) {
  change_shares({std::move(name), std::move(user), right}, std::move(done));
}

void Client::change_shares(catalog::Share change, Done<> done) {
  const Right right = change.right;
  const auto confirm = [this, done](const Result<Nothing>& refreshed) {
    if (!refreshed.ok())
      return done(fault(Code::kUnreachable,
                        "the change is saved, but no group has confirmed it: {}",
                        refreshed.status().message));
    map().unshared_at > 0 ? confirm_rights(map().unshared_at, done) : done(Nothing{});
  };
  // One that changes nothing may be the repeat of a lowering that was not confirmed.
  parts_->calls.edit(std::move(change), [this, right, confirm,
                                         done = std::move(done)](const Result<Outcome>& outcome) {
    if (!outcome.ok()) return done(outcome.status());
    const bool raises = right == Right::write || outcome->array == ArrayId{};
    raises ? done(Nothing{}) : refresh_map(confirm);
  });
}

void Client::confirm_rights(std::uint64_t version, Done<> done) {
  store::confirm_rights(parts_->cluster, version, std::move(done));
}

void Client::change_user(catalog::ChangeUser change, Done<> done) {
  parts_->calls.edit(std::move(change), ignoring_value<Outcome>(std::move(done)));
}

void Client::change_members(std::optional<catalog::Member> add, std::optional<NodeId> drain,
                            Done<> done) {
  parts_->calls.edit(catalog::ChangeMembers{std::move(add), drain},
                     ignoring_value<Outcome>(std::move(done)));
}

void Client::add_members(std::vector<catalog::Member> added, std::optional<NodeId> drain,
                         Done<> done) {
  parts_->calls.edit(catalog::ChangeMembers{.drain = drain, .more = {std::move(added)}},
                     ignoring_value<Outcome>(std::move(done)));
}

void Client::drain_members(std::set<NodeId> drained, Done<> done) {
  parts_->calls.edit(catalog::ChangeMembers{.more_drained = {std::move(drained)}},
                     ignoring_value<Outcome>(std::move(done)));
}

void Client::refresh_map(Done<> done) { parts_->cluster.refresh_map(std::move(done)); }

void Client::element(GroupId group, blocks::ElementOp op, Done<blocks::Bits> done) {
  parts_->calls.element(group, op, after_removals(parts_->cluster, {op.array}, std::move(done)));
}

void Client::element_in(const layout::Layout& layout, blocks::ElementOp op,
                        Done<blocks::Bits> done) {
  element(group_of(layout, op.block), op,
          [this, &layout, op, done = std::move(done)](Result<blocks::Bits> before) {
            before.code() == Code::kSplit ? element_in(layout, op, done) : done(std::move(before));
          });
}

GroupId Client::group_of(const layout::Layout& layout, BlockNumber block) const {
  if (layout.spec().tier.first >= map().last_tier().first) return layout.group_of(block);
  return layout::Layout(catalog::in_last_tier(map(), layout.spec())).group_of(block);
}

void Client::settle(std::string call, Done<bool> done) {
  parts_->calls.settle(call, std::move(done));
}

void Client::ask_step(std::string name, Done<catalog::AskStep::Reply> done) {
  if (const Status status = check_call_name(name); !status.ok())
    return parts_->cluster.give(std::move(done), status);
  parts_->cluster.call(catalog::AskStep{std::move(name)}, std::move(done));
}

void Client::change_job(catalog::ChangeJob change, Done<> done) {
  parts_->calls.edit(std::move(change), ignoring_value<Outcome>(std::move(done)));
}

void Client::list_jobs(Done<catalog::JobRecords> done) {
  parts_->cluster.call(catalog::ListJobs{}, std::move(done));
}

void Client::snapshot(const Scope& scope, const blocks::HandleLengths& lengths,
                      std::optional<CallId> locks, Done<Snapshot> done) {
  parts_->snapshots.take(scope, lengths, locks,
                         after_removals(parts_->cluster, arrays_in(scope), std::move(done)));
}

void Client::set_snapshots_class(ProgramClass program_class) {
  parts_->leases.set_class(program_class);
  parts_->cluster.set_class(program_class);
}

void Client::mark_as_backup() {
  parts_->leases.set_class(ProgramClass::kReserved);
  parts_->leases.mark_as_backup();
}

void Client::free_space(ProgramClass program_class, std::uint32_t readers, Done<bool> done) {
  parts_->leases.free_space(program_class, readers, std::move(done));
}

void Client::announce_snapshots() { parts_->leases.announce_snapshots(); }

void Client::lock(Scope scope, Done<Locks> done) {
  done = after_removals(parts_->cluster, arrays_in(scope), std::move(done));
  parts_->locker.lock(std::move(scope), false, std::move(done));
}

void Client::lock_briefly(Scope scope, Done<Locks> done) {
  done = after_removals(parts_->cluster, arrays_in(scope), std::move(done));
  parts_->locker.lock(std::move(scope), true, std::move(done));
}

void Client::confirm_locks(const CallId& id, Done<> done) {
  parts_->locker.confirm(id, std::move(done));
}

void Client::read(GroupId group, LogIndex at, ArrayId array,
                  std::vector<blocks::BlockWanted> wanted,
                  Done<std::vector<blocks::BlockContents>> done) {
  parts_->replicas.read({group, at, array, std::move(wanted)},
                        after_removals(parts_->cluster, {array}, std::move(done)));
}

void Client::read_in(const layout::Layout& layout, LogIndex at, ArrayId array,
                     const blocks::BlockWanted& wanted,
                     Done<std::vector<blocks::BlockContents>> done) {
  read(group_of(layout, wanted.block), at, array, {wanted},
       [this, &layout, at, array, wanted, done = std::move(done)](auto contents) {
         contents.code() == Code::kSplit ? read_in(layout, at, array, wanted, done)
                                         : done(std::move(contents));
       });
}

void Client::validate(Unchanged claim, Done<> done) {
  const auto asked = std::make_shared<const Unchanged>(inherited(std::move(claim), map()));
  parts_->snapshots.validate(
      *asked, [this, asked, done = std::move(done)](const Result<Nothing>& holds) {
        if (holds.code() == Code::kSplit) return validate(*asked, done);
        after_removals(parts_->cluster, arrays_in(asked->blocks), done)(holds);
      });
}

Transaction Client::begin(GroupId home, std::string name) {
  return parts_->committer.begin(home, std::move(name));
}

void Client::upload(GroupId group, BlobId id, storage::Blob blob, storage::Sequel sequel,
                    Done<> done) {
  parts_->replicas.upload({group, id}, std::move(blob), sequel, std::move(done));
}

void Client::read_back(const storage::BlobKey& key, std::optional<std::uint64_t> checksum,
                       Done<Buffer> done) {
  parts_->replicas.read_back({key, checksum}, std::move(done));
}

void Client::stage_as(CallId transaction, GroupId group, std::uint8_t writer,
                      std::vector<blocks::ArrayWrites> writes, Done<Staged> done) {
  store::stage(parts_->cluster, transaction, group, writer, std::move(writes), std::move(done));
}

void Client::commit(Commit commit, Done<> done) {
  const CallId id = commit.transaction.id;
  parts_->committer.commit(std::move(commit),
                           [this, id, done = std::move(done)](const Result<Nothing>& committed) {
                             if (committed.ok()) parts_->snapshots.note_commit(id);
                             done(committed);
                           });
}

void Client::abandon(const Transaction& transaction, const std::set<GroupId>& groups) {
  parts_->committer.abandon(transaction.id, groups);
}

}  // namespace tarn::store
