#include "store/blocks/lost_blocks.hpp"

#include <algorithm>

#include "store/blobs/replica.hpp"
#include "store/blocks/folder.hpp"
#include "store/catalog/gather.hpp"

namespace tarn::blocks {
namespace {

constexpr std::size_t kGivenUpAtOnce = 256;

// Gathers the reply to one GiveUpLost.
class LostBlocks : public std::enable_shared_from_this<LostBlocks> {
 public:
  LostBlocks(Replica& replica, Done<GiveUpLost::Reply> done)
      : replica_(replica.shared_from_this()), done_(std::move(done)) {}

  void find() {
    for (const auto& [blob, key] : replica_->state().versions().current_blobs()) {
      if (blobs::is_given_up(blob)) {
        ++reply_.blocks[key.array];
      } else if (!replica_->node().blobs.holds(replica_->group(), blob)) {
        lacking_[blob].push_back(key);
      }
    }
    std::vector<BlobId> blobs = replica_->state().transactions().blobs();
    for (const auto& [blob, keys] : lacking_) blobs.push_back(blob);
    replica_->node().blobs.find_lost(
        replica_->group(), std::move(blobs),
        [self = shared_from_this()](const Result<std::vector<BlobId>>& lost) {
          if (!lost.ok()) return self->done_(GiveUpLost::Reply{.hindrance = lost.status()});
          self->lost_ = *lost;
          // A deposed leader may be looking for blobs that the group has rightly deleted.
          self->replica_->read({}, std::bind_front(&LostBlocks::give_up_some, self));
        });
  }

 private:
  void give_up_some(const Status& so_far) {
    if (!so_far.ok()) return done_(so_far);
    if (lost_.empty()) return done_(std::move(reply_));
    const std::size_t count = std::min(lost_.size(), kGivenUpAtOnce);
    const std::vector<BlobId> some(lost_.end() - static_cast<std::ptrdiff_t>(count), lost_.end());
    lost_.resize(lost_.size() - count);
    if (!std::ranges::all_of(some, [this](const BlobId& blob) { return lacking_.contains(blob); }))
      return done_(fault(Code::kBusy, "a commit whose blocks are lost has not ended yet"));
    const auto one_done =
        catalog::gather(count, std::bind_front(&LostBlocks::give_up_some, shared_from_this()));
    for (const BlobId& blob : some) {
      const auto one_given_up = catalog::gather(lacking_.at(blob).size(), one_done);
      for (const BlockKey key : lacking_.at(blob)) {
        ++reply_.blocks[key.array];
        folder_.give_up(key, blob, [one_given_up](const Result<Nothing>& logged) {
          one_given_up(logged.status());
        });
      }
    }
  }

  std::shared_ptr<Replica> replica_;
  Done<GiveUpLost::Reply> done_;
  Folder folder_{replica_};
  std::map<BlobId, std::vector<BlockKey>> lacking_;  // Clones share blobs.
  std::vector<BlobId> lost_;                         // Those that are still to be given up.
  GiveUpLost::Reply reply_;
};

}  // namespace

void answer(Replica& replica, GiveUpLost /*request*/, Done<GiveUpLost::Reply> done) {
  if (!replica.leading()) return done(replica.not_leader());
  if (replica.state().family().is_retired()) return done(GiveUpLost::Reply{});
  std::make_shared<LostBlocks>(replica, std::move(done))->find();
}

void answer(Replica& replica, ListHoldings /*request*/, Done<Holdings> done) {
  replica.read({}, [&replica, done = std::move(done)](const Status& leads) {
    if (!leads.ok()) return done(leads);
    Holdings holdings{replica.state().versions().ends(), replica.state().dropped(),
                      replica.state().heirs()};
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
