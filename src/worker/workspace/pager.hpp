// Keeps a worker within its memory, by moving the blocks that nobody holds out of it.
#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <list>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "base/scheduler.hpp"
#include "worker/workspace/kept_blobs.hpp"
#include "worker/workspace/memory.hpp"
#include "worker/workspace/spill_encoder.hpp"
#include "worker/workspace/spill_file.hpp"

namespace tarn::workspace {

class Page;
class Upload;

// Any thread may call it. It must outlive its pages, and what is held of them.
class Pager {
 public:
  struct Options {
    std::size_t allowance_bytes = 0;  // For the whole process, or 0 for no limit.
    os::Path folder;
    std::uint64_t most_disk_bytes = 0;  // Or 0 for no limit.
    unsigned cores = 1;
    std::function<void()> on_disk_refusal = {};  // As in SpillFile.
  };

  explicit Pager(const Options& options);
  Pager(const Pager&) = delete;
  ~Pager();

  // A new page, uninitialised, and held to be written. It never waits, so those who can should call
  // make_room() first.
  struct Fresh;
  Fresh allocate(std::size_t size);
  // The same for a block, which may be encoded when it goes to the disk.
  Fresh allocate(const codec::BlockShape& shape);
  // For contents that will never change, such as those of a message.
  Fresh adopt(const Buffer& contents);
  // A block that is so far only in the store.
  Page stored(const codec::BlockShape& shape, std::shared_ptr<Upload> upload);

  // Waits until this much more fits, or until all that is left in memory is held. It fails if the
  // disk does. Not for the loop's thread.
  Status make_room(std::size_t bytes);

  // Returns freed memory to the system now, if little is left for blocks. The node needs it to
  // apply a commit.
  void give_back_unused();

  void heed(std::shared_ptr<SpillForecast> forecast) { spill_.heed(std::move(forecast)); }

  std::size_t allowance() const { return allowance_; }
  // Each workspace has one. What can't leave memory is bounded by parts of an equal share.
  class Sharer {
   public:
    explicit Sharer(Pager& pager) : pager_(pager) {
      ++pager.sharers_;
      if (pager.is_dozing_) pager.rouse();
    }
    Sharer(const Sharer&) = delete;
    ~Sharer();

   private:
    Pager& pager_;
  };
  std::size_t sharers() const { return std::max<std::size_t>(sharers_, 1); }
  // How many loops its memory lets work at once. It is their shares that count for a launch.
  std::size_t affordable_loops() const;
  std::size_t launch_share() const { return allowance_ / std::min(sharers(), affordable_loops()); }
  bool is_shared() const { return sharers_ > 1; }
  std::size_t share() const { return allowance_ / sharers(); }
  void set_allowance(std::size_t bytes);
  // Whether the worker's pace holds its work back, so that its memory hardly changes.
  void set_held(bool is_held);
  // Whether anything has had to leave memory, or soon will.
  bool is_paging() const { return paging_; }
  std::uint64_t spills() const { return spill_.writes(); }      // So far.
  bool has_no_room_to_spill() { return spill_.has_no_room(); }  // It may wait for the disk.
  // What the disk has lately taken for a byte, or 0 if nothing has to go there.
  double disk_ns_per_byte() { return paging_ ? spill_.ns_per_byte() : 0; }

  // How many of the worker's threads its memory lets work at once on data that is on disk.
  unsigned affordable_threads() const;

  // Counts the times that too much was held. Those who hold blocks in case they are wanted again
  // should let some go when it changes.
  std::uint64_t shortages() const { return shortages_.load(std::memory_order_relaxed); }
  // Calls `task`, on a thread of the pager's, at each shortage for as long as it exists.
  void watch_shortages(const std::shared_ptr<Task>& task);

 private:
  friend class Page;
  struct Frame;
  using Frames = std::list<Frame>;
  class Lock;

  struct Frame {
    Pager* pager = nullptr;
    std::size_t size = 0;
    std::optional<codec::BlockShape> shape;
    std::optional<BlockMemory> memory;
    std::optional<SpillFile::Spilled> spilled;  // Only while it equals the contents.
    std::shared_ptr<Upload> upload;             // Where it goes in place of the spill file.
    KeptBlobs::Place blob;                      // Only while it equals the contents.
    std::uint32_t keepers = 0;
    std::uint32_t lenders = 0;  // Keepers, until the disk is full.
    std::uint32_t watchers = 0;
    std::uint32_t holders = 0;
    bool is_uploaded = false;  // Whether `upload` has been sent, and equals the contents.
    bool is_given_up = false;  // By its lenders.
    bool moving = false;       // To or from the disk.
    std::uint64_t used_at = 0;
    std::uint64_t left_at = 0;  // By the blobs' clock.
    Frames* list = nullptr;
    Frames::iterator position;

    bool is_kept() const { return keepers > 0 || (lenders > 0 && !is_given_up); }
    bool has_copy() const { return spilled || is_uploaded; }
  };
  using Count = std::uint32_t Frame::*;

  Fresh take(BlockMemory memory, const std::optional<codec::BlockShape>& shape);
  // These are for a frame that is moving, and don't need the mutex.
  Result<SpillFile::Spilled> write_out(const Frame& frame, SpillEncoder& encoder);
  Status read_in(const Frame& frame, Upload* upload, Buffer& blob, const BlockMemory& memory);
  Result<Buffer> read_spilled(const SpillFile::Spilled& entry);

  // All but the first two need the mutex.
  void release(Frame& frame, Count count);
  void work(const std::stop_token& stop, bool does_upkeep);
  std::shared_ptr<Frame> share(Frame& frame, Count count);
  BlockMemory held(Frame& frame);
  enum class Need : std::uint8_t { kToRead, kToWrite, kWithoutDisk };
  Result<BlockMemory> hold(Lock& lock, Frame& frame, Need need);
  Status bring_back(Lock& lock, Frame& frame, bool may_use_disk);
  void offer_blob(Frame& frame, const Buffer& blob, KeptBlobs::Origin origin);
  // Puts a frame where its state says, which may end it.
  void settle(Frame& frame);
  void put_first(Frame& frame);
  Status make_room(Lock& lock, std::size_t bytes);
  bool is_above_mark() const;
  std::size_t least_idle_bytes() const;
  bool has_idle_to_spare() const { return idle_bytes_ > least_idle_bytes(); }
  bool is_short() const;
  void stir();
  void rouse();
  Frames* next_to_leave();
  bool drop_one();
  void leave_memory(Frame& frame);
  bool write_one(Lock& lock, SpillEncoder& encoder);
  bool try_upload(Lock& lock, Frame& frame, SpillEncoder& encoder);
  bool has_upload_ahead() const;
  bool upload_one_ahead(Lock& lock, SpillEncoder& encoder);
  Status copy_out(Lock& lock, Frame& frame, SpillEncoder& encoder);
  bool give_up_expendable();  // Returns whether there were any.
  bool read_one_ahead(Lock& lock);
  void note_shortage(Lock& lock);
  void upkeep(Lock& lock);
  void work_out_room();

  const unsigned cores_;
  SpillFile spill_;
  std::atomic<std::size_t> allowance_;
  std::atomic<std::size_t> sharers_ = 0;
  std::atomic<bool> paging_ = false;
  std::atomic<bool> is_held_ = false;
  std::atomic<bool> is_dozing_ = false;  // Upkeep is rare, as nothing has been at work lately.
  std::atomic<std::uint64_t> shortages_ = 0;

  std::mutex mutex_;
  std::condition_variable has_work_;
  std::condition_variable progressed_;
  struct Wakes {
    unsigned workers = 0;  // For has_work_.
    bool waiters = false;  // For progressed_.
  } wakes_;                // The Lock makes them.
  // The first three are in memory and not held, least recently used first.
  Frames droppable_;
  Frames finished_;  // They are to be uploaded, or are spare copies that are seldom read.
  Frames unwritten_;
  Frames others_;
  KeptBlobs blobs_;
  std::size_t idle_bytes_ = 0;     // In the first three.
  std::size_t leaving_bytes_ = 0;  // Being written.
  std::size_t wanted_bytes_ = 0;   // By those who wait for room.
  std::size_t room_ = 0;           // For all BlockMemory.
  std::size_t other_bytes_ = 0;    // The rest of the process, at its recent peak.
  std::uint64_t uses_ = 0;
  std::uint64_t times_given_up_ = 0;
  bool uploads_ahead_ = false;  // The last block that was to be uploaded was.
  Status fault_;                // Of the last write. No more are tried until somebody needs room.
  std::deque<Frame*> asked_ahead_;
  unsigned readers_ = 0;  // One reads while the others decode.
  unsigned reading_ahead_ = 0;
  std::vector<std::weak_ptr<Task>> watching_;
  Time last_shortage_;
  Time last_trim_;
  bool evicted_since_trim_ = false;
  std::vector<std::jthread> threads_;  // Started once there is much in memory.
};

// Bytes that are in memory for as long as somebody *holds* them, and may otherwise be on disk.
// Copies refer to the same bytes.
class Page {
 public:
  Page() = default;
  static Page zeros(std::size_t size) { return {nullptr, size}; }

  bool empty() const { return size_ == 0; }
  std::size_t size() const { return size_; }
  bool operator==(const Page& other) const { return frame_.get() == other.frame_.get(); }

  // The same bytes, for one who can get them elsewhere. Once only such pages refer to them they are
  // dropped rather than written, and hold() then fails with kNotFound.
  Page loose() const;
  // Likewise, but they are dropped only when the disk has no room for other pages.
  Page expendable() const;

  // These may wait for the disk. They hold the bytes until the result is dropped.
  Result<Buffer> hold() const;
  Result<BlockMemory> hold_to_write() const;
  // The block in the form that is saved, which it may already have on the disk. The page is not
  // loose, and nobody may write it meanwhile.
  Result<Buffer> encoded(const codec::BlockShape& shape, codec::Encoder& encoder) const;
  // Empty unless they are in memory.
  Buffer hold_at_once() const;
  // The same, but they may be there as a blob, which this decodes. Not for the loop's thread.
  Buffer hold_without_disk() const;
  bool has_blob() const;
  // For a block that has just been decoded from this blob, which may then outlast it in memory.
  void note_blob(const Buffer& blob) const;
  // To be written. Empty unless they are in memory alone, and nobody else holds them.
  std::optional<BlockMemory> hold_alone() const;
  // Starts to read them, if they are on disk.
  void ask_ahead() const;
  // A scan has passed them. If nobody holds them and they cost no write, they leave memory first.
  void note_passed() const;
  // They were wanted, but will be read only much later. So more such should stay in memory.
  void note_missed() const;

  // For a finished block. If it has to leave memory, it is sent there and not to the spill file.
  void plan_upload(std::shared_ptr<Upload> upload) const;
  // Gives the upload if it has been sent, and otherwise calls it off.
  std::shared_ptr<Upload> claim_upload() const;
  // The upload that has these very bytes, or null.
  std::shared_ptr<Upload> sent_upload() const;
  // For a block that nobody will write again. It then needs no place in the spill file.
  void note_uploaded(std::shared_ptr<Upload> upload) const;

 private:
  friend class Pager;
  Page(std::shared_ptr<Pager::Frame> frame, std::size_t size)
      : frame_(std::move(frame)), size_(size) {}

  std::shared_ptr<Pager::Frame> frame_;
  std::size_t size_ = 0;
};

struct Pager::Fresh {
  Page page;
  BlockMemory memory;
};

}  // namespace tarn::workspace
