// Folds large patches into new blobs, so that a group's memory and saved states stay small.
#pragma once

#include <map>
#include <memory>

#include "store/blocks/replica.hpp"

namespace tarn::blocks {

// Writes go on during a fold, and a fold that fails is simply tried again at a later tick.
class Folder : public std::enable_shared_from_this<Folder> {
 public:
  explicit Folder(std::shared_ptr<Replica> replica) : replica_(std::move(replica)) {}

  // Starts the folds that are due, a few at a time, if the replica leads.
  void run();
  // Leaves the block unreadable, and lets the replicas stop looking for its blob.
  void give_up(BlockKey key, const BlobId& lost, Done<> done);

 private:
  struct Running {
    std::uint64_t sequence = 0;  // Of its call.
    Done<> done;
  };

  CallId next_call();
  void load(const Fold& fold, const Version& version, Done<> done);
  void encode(Fold fold, const Version& version, const Buffer& base);
  void upload(Fold fold, const Buffer& encoded);
  void propose(const Fold& fold);
  void finish(const Fold& fold, const Status& status);

  std::shared_ptr<Replica> replica_;
  CallId last_call_;
  std::map<BlockKey, Running> running_;
};

}  // namespace tarn::blocks
