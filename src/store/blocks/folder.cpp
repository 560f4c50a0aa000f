#include "store/blocks/folder.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "store/blocks/elements.hpp"

namespace tarn::blocks {
namespace {

constexpr std::size_t kMaxRunning = 4;

}  // namespace

void Folder::run() {
  if (!replica_->leading()) return;
  const std::size_t budget = replica_->node().options.patch_budget;
  for (const BlockKey key : replica_->state().versions().to_fold(2 * kMaxRunning, budget)) {
    if (running_.size() >= kMaxRunning || running_.contains(key)) continue;
    const Version version = replica_->state().versions().current(key);
    load({key.array, key.block, version.blob, version.since, {next_call()}}, version,
         [this, key](const Result<Nothing>& folded) {
           if (folded.ok()) return run();
           spdlog::debug("group {} could not fold block {} of array {}: {}",
                         number(replica_->group()), key.block, number(key.array),
                         folded.status().message);
         });
  }
}

void Folder::give_up(BlockKey key, const BlobId& lost, Done<> done) {
  const Fold fold{key.array, key.block,        lost, 0, blobs::given_up(next_call()),
                  0,         {.changes = true}};
  replica_->propose(fold, [done = std::move(done)](const Result<Bits>& logged) {
    logged.ok() ? done(Nothing{}) : done(logged.status());
  });
}

CallId Folder::next_call() {
  ++last_call_.sequence;
  if (last_call_.session == 0 || replica_->state().is_closed(last_call_)) {
    Scheduler& scheduler = replica_->node().scheduler;
    last_call_.session = scheduler.random() | 1;
    last_call_.born_s = scheduler.unix_seconds();
    last_call_.group = replica_->group();
  }
  return last_call_;
}

void Folder::load(const Fold& fold, const Version& version, Done<> done) {
  running_[{fold.array, fold.block}] = {fold.folded.call.sequence, std::move(done)};
  if (!version.blob) return encode(fold, version, {});
  replica_->node().cache.get(
      replica_->group(), *version.blob, version.shape,
      [self = shared_from_this(), fold, version](const Result<Buffer>& base) {
        base.ok() ? self->encode(fold, version, *base) : self->finish(fold, base.status());
      });
}

void Folder::encode(Fold fold, const Version& version, const Buffer& base) {
  const auto encoded = std::make_shared<Buffer>();
  replica_->node().scheduler.offload(
      [encoded, base, shape = version.shape, patch = version.patch.copy()] {
        std::vector<std::byte> values(shape.bytes());
        std::copy_n(base.data(), base.size(), values.data());
        apply_patch(patch, shape.type, values);
        *encoded = codec::encode(shape, values);
      },
      [self = shared_from_this(), fold, encoded] { self->upload(fold, *encoded); });
}

void Folder::upload(Fold fold, const Buffer& encoded) {
  if (!replica_->leading()) return finish(fold, replica_->not_leader());
  fold.oldest = fold.folded.call.sequence;
  for (const auto& [key, other] : running_) fold.oldest = std::min(fold.oldest, other.sequence);
  replica_->node().blobs.upload(replica_->group(), fold.folded, encoded,
                                [self = shared_from_this(), fold](const Result<Nothing>& uploaded) {
                                  uploaded.ok() ? self->propose(fold)
                                                : self->finish(fold, uploaded.status());
                                });
}

void Folder::propose(const Fold& fold) {
  replica_->secure(fold.folded.call, {fold.folded},
                   [self = shared_from_this(), fold](const Result<Nothing>& secured) {
                     if (!secured.ok()) return self->finish(fold, secured.status());
                     self->replica_->propose(fold, [self, fold](const Result<Bits>& logged) {
                       self->finish(fold, logged.status());
                     });
                   });
}

void Folder::finish(const Fold& fold, const Status& status) {
  const Done<> done = std::move(running_.extract({fold.array, fold.block}).mapped().done);
  status.ok() ? done(Nothing{}) : done(status);
}

}  // namespace tarn::blocks
