#include "store/blocks/salvage.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "store/blobs/replica.hpp"
#include "store/blocks/folder.hpp"
#include "store/catalog/gather.hpp"

namespace tarn::blocks {
namespace {

constexpr std::size_t kBlocksAtOnce = 8;

// Gathers the reply to one Salvage.
class Salvager : public std::enable_shared_from_this<Salvager> {
 public:
  Salvager(Replica& replica, Done<Salvage::Reply> done)
      : replica_(replica.shared_from_this()), done_(std::move(done)) {}

  void start() {
    for (const auto& [blob, key] : replica_->state().versions().current_blobs()) {
      if (!replica_->node().blobs.holds(replica_->group(), blob)) lacking_[blob] = key;
    }
    std::vector<BlobId> blobs = replica_->state().transactions().blobs();
    for (const auto& [blob, key] : lacking_) blobs.push_back(blob);
    replica_->node().blobs.find_lost(
        replica_->group(), std::move(blobs),
        [self = shared_from_this()](const Result<std::vector<BlobId>>& lost) {
          if (!lost.ok()) return self->finish(lost.status());
          self->lost_ = *lost;
          // A deposed leader may be looking for blobs that the group has rightly deleted.
          self->replica_->read({}, [self](const Status& leads) {
            leads.ok() ? self->gather_earlier() : self->done_(leads);
          });
        });
  }

 private:
  void gather_earlier() {
    if (lost_.empty()) return finish({});
    if (!std::ranges::all_of(lost_, [this](const BlobId& blob) { return lacking_.contains(blob); }))
      return finish(fault(Code::kBusy, "a commit whose blocks are lost has not ended yet"));
    const GroupId group = replica_->group();
    const std::vector<NodeId> members = blobs::everyone_in(replica_->node().host.members(group));
    const auto one_done =
        catalog::gather(members.size(), [self = shared_from_this()](const Status& heard) {
          heard.ok() ? self->put_back_some() : self->finish(heard);
        });
    for (const NodeId member : members) {
      net::call(replica_->node().transport, {member},
                ListLastWhole{group, replica_->state().applied()}, {},
                [self = shared_from_this(), one_done](const Result<ListLastWhole::Reply>& kept) {
                  if (kept.ok()) self->take_newer(*kept);
                  one_done(kept.code() == Code::kNotLeader
                               ? fault(Code::kBusy, "a replica has not caught up yet")
                               : kept.status());
                });
    }
  }

  void take_newer(const std::vector<Versions::Old>& kept) {
    for (const Versions::Old& old : kept) {
      Version& best = earlier_[old.key];
      if (best.since <= old.since) best = old.version();
    }
  }

  void put_back_some() {
    if (lost_.empty()) return finish({});
    const std::size_t count = std::min(lost_.size(), kBlocksAtOnce);
    const std::vector<BlobId> some(lost_.end() - static_cast<std::ptrdiff_t>(count), lost_.end());
    lost_.resize(lost_.size() - count);
    const auto one_done = catalog::gather(count, [self = shared_from_this()](const Status& status) {
      // From a task of its own, so that blocks which need no work don't deepen the stack.
      self->replica_->node().scheduler.post(
          [self, status] { status.ok() ? self->put_back_some() : self->finish(status); });
    });
    for (const BlobId& blob : some) put_back(blob, one_done);
  }

  void put_back(const BlobId& blob, const std::function<void(const Status&)>& done) {
    const BlockKey key = lacking_.at(blob);
    if (replica_->state().versions().current(key).blob != blob) return done({});
    const auto earlier = earlier_.find(key);
    if (earlier == earlier_.end()) {
      ++reply_.arrays[key.array].unreadable;
      if (blobs::is_given_up(blob)) return done({});
      return folder_->give_up(key, blob,
                              [done](const Result<Nothing>& logged) { done(logged.status()); });
    }
    if (earlier->second.since == 0) ++reply_.arrays[key.array].zeroed;
    // It is counted now, as it may take effect though the leader never hears so.
    if (reply_.arrays[key.array].went_back++ == 0) {
      spdlog::warn("lost blocks of array {} in group {} go back to an earlier version",
                   number(key.array), number(replica_->group()));
    }
    folder_->put_back(key, blob, earlier->second,
                      [done](const Result<Nothing>& logged) { done(logged.status()); });
  }

  void finish(Status hindrance) {
    reply_.hindrance = std::move(hindrance);
    done_(std::move(reply_));
  }

  std::shared_ptr<Replica> replica_;
  Done<Salvage::Reply> done_;
  std::shared_ptr<Folder> folder_ = std::make_shared<Folder>(replica_);
  std::map<BlobId, BlockKey> lacking_;
  std::vector<BlobId> lost_;  // Those that are still to be dealt with.
  std::map<BlockKey, Version> earlier_;
  Salvage::Reply reply_;
};

}  // namespace

void answer(Replica& replica, Salvage /*request*/, Done<Salvage::Reply> done) {
  if (!replica.leading()) return done(replica.not_leader());
  std::make_shared<Salvager>(replica, std::move(done))->start();
}

// Until it has applied the log, a replica doesn't know which of its versions have been superseded.
void answer(Replica& replica, ListLastWhole request, Done<ListLastWhole::Reply> done) {
  if (!replica.node().host.caught_up(replica.group()) || replica.reached() < request.applied)
    return done(replica.not_leader());
  done(replica.state().versions().last_whole());
}

void answer(Replica& replica, ListHoldings /*request*/, Done<Holdings> done) {
  replica.read({}, [&replica, done = std::move(done)](const Status& leads) {
    if (!leads.ok()) return done(leads);
    Holdings holdings{replica.state().versions().ends(), replica.state().dropped()};
    for (const auto& [id, prepared] : replica.state().transactions().prepared()) {
      for (const auto& [array, blocks] : prepared.footprint.writes) {
        if (!blocks.empty())
          holdings.ends[array] = std::max(holdings.ends[array], blocks.runs().rbegin()->second);
      }
    }
    done(std::move(holdings));
  });
}

}  // namespace tarn::blocks
