// Takes slices of the worker's queues for one thread. It gets each one's block, and then runs its
// iterations in order of place, or makes its writes.
#pragma once

#include "worker/launch/launch.hpp"

namespace tarn::worker {

class ThreadScheduler;

class QueueScan {
 public:
  explicit QueueScan(ThreadScheduler& thread);

  // For when the RecordRunner has no list. Returns whether there was anything to do.
  bool advance();
  bool is_busy() const { return slice_.has_value(); }

 private:
  workspace::BlockKey block() const { return {slice_->key.slot, slice_->key.block}; }
  std::size_t slice_size() const;
  bool get_block();
  void read_ahead();
  void write(const workspace::OpenArray& array);
  void list_writes(const workspace::OpenArray& array);
  void run(const workspace::OpenArray& array);
  // Puts the slice's records in order of `bucket_of(offset)`, which is below `buckets`.
  template <class BucketOf>
  void sort(const workspace::OpenArray& array, std::size_t buckets, BucketOf bucket_of);

  ThreadScheduler& thread_;
  Launch& launch_;
  std::optional<exchange::Slice> slice_;
  Buffer contents_;
  bool awaits_copy_ = false;
  bool has_run_ = false;
  workspace::BlockKey last_block_;
  std::vector<std::uint32_t> starts_;  // By bucket.
};

}  // namespace tarn::worker
