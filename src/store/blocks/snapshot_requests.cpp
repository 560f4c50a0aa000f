// The requests that change nothing: taking snapshots, reading them, and checking claims.
#include <algorithm>
#include <limits>

#include "store/blocks/array_view.hpp"
#include "store/blocks/requests.hpp"
#include "store/storage/checksum.hpp"

namespace tarn::blocks {
namespace {

constexpr Duration kPatienceWithLag = std::chrono::milliseconds(200);
constexpr std::size_t kBytesPerBlock = 48;
constexpr std::size_t kBytesPerPatchedElement = 12;

LossDigest digest_of(const std::set<Loss>& losses) {
  return LossDigest{losses.empty() ? 0 : storage::checksum_of(wire::encode_flat(losses).bytes())};
}

// Gathers the reply to one Read.
class BlockReader : public std::enable_shared_from_this<BlockReader> {
 public:
  BlockReader(Replica& replica, Read request, Done<Read::Reply> done)
      : replica_(replica.shared_from_this()),
        request_(std::move(request)),
        done_(std::move(done)) {}

  void start() {
    Status status = choose_versions();
    if (status.ok() && !blobs_.empty()) status = replica_->node().budget.take(bytes_);
    if (!status.ok()) return done_(std::move(status));
    if (blobs_.empty()) return done_(std::move(reply_));
    pending_ = blobs_.size();
    for (const auto& [position, blob] : blobs_) load(position, blob);
  }

 private:
  BlockKey key_at(std::size_t position) const {
    return {request_.array, request_.wanted[position].block};
  }

  // A blob's size isn't known here, so the decoded size stands in for it.
  Status choose_versions() {
    const auto view = ArrayView::of(*replica_, request_.array, request_.at, request_.for_backup);
    if (!view.ok()) return view.status();
    const LossDigest losses = digest_of(replica_->state().doubts().losses);
    for (std::size_t i = 0; i < request_.wanted.size() && bytes_ < kReadReplyBytes; ++i) {
      const auto version = view->version_of(request_.wanted[i].block);
      if (!version.ok()) return version.status();
      BlockContents& contents =
          reply_.emplace_back(BlockContents{.stamp = version->stamp, .losses = losses});
      bytes_ += kBytesPerBlock;
      if (contents.is_held_by(request_.wanted[i])) continue;
      contents.patch = version->patch.copy();
      bytes_ += contents.patch.offsets.size() * kBytesPerPatchedElement;
      if (!version->blob) continue;
      bytes_ += version->shape.bytes();
      blobs_.emplace_back(i, *version->blob);
    }
    return {};
  }

  void load(std::size_t position, const BlobId& blob) {
    replica_->node().blobs.get(replica_->group(), blob,
                               [self = shared_from_this(), position, blob](Result<Buffer> bytes) {
                                 if (bytes.ok()) {
                                   self->reply_[position].encoded = std::move(*bytes);
                                 } else if (self->was_folded(position, blob)) {
                                   self->starts_again_ = true;
                                 } else {
                                   self->failure_ = self->explain(position, blob, bytes.status());
                                 }
                                 if (--self->pending_ == 0) self->finish();
                               });
  }

  // The version is then in another blob, and nothing keeps this one.
  bool was_folded(std::size_t position, const BlobId& blob) const {
    const auto version = replica_->state().versions().at(key_at(position), request_.at);
    return version && version->blob && *version->blob != blob && !replica_->retired();
  }

  Status explain(std::size_t position, const BlobId& blob, const Status& failure) const {
    if (failure.code != Code::kNotFound && failure.code != Code::kCorrupt) return failure;
    if (Status exists = replica_->state().check_exists(request_.array); !exists.ok())
      return request_.for_backup ? snapshot_lost(position) : exists;
    const BlockKey key = key_at(position);
    if (replica_->state().versions().current(key).blob != blob) return snapshot_lost(position);
    if (failure.code == Code::kCorrupt) return failure;
    // Only a leader can be sure that the group has not moved on and deleted the blob.
    return replica_->leading() ? blob_is_lost(replica_->group(), key) : snapshot_lost(position);
  }

  void finish() {
    replica_->node().budget.give_back(bytes_);
    if (starts_again_) return std::make_shared<BlockReader>(*replica_, request_, done_)->start();
    if (failure_.ok()) return done_(std::move(reply_));
    if (failure_.code != Code::kCorrupt || !replica_->leading()) return done_(failure_);
    replica_->read({}, [self = shared_from_this()](const Status& leads) {
      self->done_(leads.ok() ? self->failure_ : leads);
    });
  }

  Status snapshot_lost(std::size_t position) const {
    return version_is_gone(replica_->group(), key_at(position), request_.at);
  }

  std::shared_ptr<Replica> replica_;
  Read request_;
  Done<Read::Reply> done_;
  Read::Reply reply_;
  std::vector<std::pair<std::size_t, BlobId>> blobs_;  // With their positions in the reply.
  std::size_t bytes_ = 0;
  std::size_t pending_ = 0;
  bool starts_again_ = false;
  Status failure_;
};

BlockSets all_blocks_of(const std::vector<ArrayId>& arrays) {
  BlockSets blocks;
  for (const ArrayId array : arrays) blocks[array].add(0, std::numeric_limits<BlockNumber>::max());
  return blocks;
}

Result<Observation> observe(const GroupState& state, const std::vector<ArrayId>& arrays,
                            const std::vector<CallId>& own) {
  Observation seen{.applied = state.applied()};
  for (const ArrayId array : arrays) {
    if (Status usable = state.check_usable(array); !usable.ok()) return usable;
    seen.changed = std::max(
        {seen.changed, state.versions().last_changed(array), state.versions().whole_at(array)});
    seen.changed_by_others =
        std::max(seen.changed_by_others, state.versions().last_changed(array, own));
  }
  return seen;
}

// Gathers the reply to one Poll.
struct Polling {
  Poll request;
  Done<Poll::Reply> done;
  Poll::Reply reply{};
  std::size_t pending = 1;

  void finish_one() {
    if (--pending == 0) done(std::move(reply));
  }
};

}  // namespace

void answer(Replica& replica, Observe request, Done<Observation> done) {
  BlockSets blocks = all_blocks_of(request.arrays);
  replica.read(std::move(blocks), [&replica, request = std::move(request),
                                   done = std::move(done)](const Status& status) {
    done(status.ok() ? observe(replica.state(), request.arrays, request.own) : status);
  });
}

// A fault is left for Observe to explain.
void answer(const std::vector<Replica*>& replicas, const Poll& request, Done<Poll::Reply> done) {
  const auto polling = std::make_shared<Polling>(Polling{request, std::move(done)});
  for (Replica* replica : replicas) {
    replication::Host& host = replica->node().host;
    const auto tenure = host.tenure(replica->group());
    if (!tenure) continue;
    const std::size_t position = polling->reply.size();
    polling->reply.push_back({replica->group(), tenure->term});
    if (!tenure->leads) continue;
    polling->reply.back().members = host.members(replica->group());
    ++polling->pending;
    replica->read_unconfirmed(all_blocks_of(request.arrays), [=](const Status& status) {
      const Poll& asked = polling->request;
      const auto seen = status.ok() ? observe(replica->state(), asked.arrays, asked.own) : status;
      if (seen.ok()) polling->reply[position].observation = *seen;
      polling->finish_one();
    });
  }
  polling->finish_one();
}

void when_readable(Replica& replica, LogIndex at, std::function<void(const Status&)> then) {
  replication::Host& host = replica.node().host;
  const GroupState& state = replica.state();
  if (host.caught_up(replica.group()) && (state.applied() >= at || state.eras().has_skipped(at)))
    return then({});
  host.await_applied(
      replica.group(), state.eras().place_of(at), kPatienceWithLag,
      [self = replica.shared_from_this(), then = std::move(then)](const Result<Nothing>&) {
        const bool serves = !self->retired() && self->node().host.caught_up(self->group());
        then(serves ? Status{} : self->not_leader());
      });
}

void answer(Replica& replica, Read request, Done<Read::Reply> done) {
  const LogIndex at = request.at;
  const auto reader = std::make_shared<BlockReader>(replica, std::move(request), done);
  when_readable(replica, at, [reader, done = std::move(done)](const Status& serves) {
    serves.ok() ? reader->start() : done(serves);
  });
}

void answer(Replica& replica, Validate request, Done<> done) {
  BlockSets blocks = request.claim.blocks;
  replica.read(std::move(blocks),
               [&replica, asked = std::move(request), done = std::move(done)](Status status) {
                 if (status.ok())
                   status = replica.state().validate(asked.claim, asked.own_sessions);
                 status.ok() ? done(Nothing{}) : done(status);
               });
}

}  // namespace tarn::blocks
