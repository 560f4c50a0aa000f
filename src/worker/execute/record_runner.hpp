// Runs lists of iterations, and makes a record of each that lacks a block.
//
// Such an iteration is *abandoned*: left with a jump, and run again from its start where the block
// is. That is safe only while it has done nothing that must be undone. Its record carries the
// values that it has read, which are seen by *logging*: running it with empty tables of blocks, so
// that every read comes here. One that misses without logging is first run again with it.
//
// Beyond memory, an iteration that waited instead would cost a block from the disk. So there one
// is also abandoned if it has destructors or has allocated, and the results of its calls are
// carried as its values are.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "process_state/ambient/ambient.hpp"
#include "process_state/globals/allocate.hpp"
#include "tarn/detail/records.hpp"
#include "worker/execute/owned_blocks.hpp"
#include "worker/execute/record_outbox.hpp"

namespace tarn::worker {

class ThreadScheduler;
struct FiberState;

class RecordRunner {
 public:
  struct Listing {
    enum class Purpose : std::uint8_t {
      kProbe,    // Notes each iteration's first miss, and leaves it to the scout.
      kScout,    // Ships each iteration at its first use of the type's array, here or not.
      kQueued,   // Runs records of that type for one block.
      kInPlace,  // Ships none.
    };
    Purpose purpose = Purpose::kInPlace;
    exchange::RecordType type;
    // The records' block; or else the loop's, which the iterations lie in.
    std::optional<BlockNumber> block;
    Buffer contents;       // Of the records' block, unless their calls are to fetch.
    bool streams = false;  // The records are in order of place, and many.
    std::size_t own = 0;   // How many started on this worker.
  };
  // How a call is made.
  enum class CallPlace : std::uint8_t { kAsUsual, kAtItsBlock, kFetching, kCarried };
  // What the running iteration had logged when it began a call at its block.
  struct CallMark {
    std::uint32_t reads = 0;
    exchange::Word tag = 0;
  };

  explicit RecordRunner(ThreadScheduler& thread);

  // From the scheduler.

  // Only for a loop whose iterations may be shipped.
  const detail::IndexCode& code() const { return list_.code; }
  // Gives an element's offset in its block from a record's first word, perhaps without its lowest
  // bits.
  auto hint_reader(std::uint32_t shift, std::uint32_t offset_mask) const {
    return [shift = shift >> hint_drop_, mask = offset_mask >> hint_drop_,
            drop = hint_drop_](exchange::Word word) { return ((word - shift) & mask) << drop; };
  }
  // Space for the next list, which begin() then starts.
  exchange::Word* space_for(std::size_t words);
  void begin(Listing listing, std::size_t count);
  // Runs a little of the list, and returns whether any was left.
  bool run_some();
  bool is_busy() const { return has_list_ || detached_ > 0; }
  // Of the last list.
  std::size_t shipped() const { return shipped_; }
  Slot slot() const { return listing_.type.slot; }
  // What a queued record takes.
  const placement::Average& record_ns() const { return record_ns_; }
  // Folds a reduction's values into the thread's partial result, or sends an ordered one's on.
  void fold();
  void fold_if_full() {
    if (list_.results >= kMostInTurn) fold();
  }

  // On a fiber.

  void begin_fiber() {
    if (is_beyond_memory_) owned_.watch();
  }
  static void drive(RecordRunner& self);
  // The commonest case of serve(), for any fiber: a scouted iteration's first read, from the same
  // place as the last. Having no call to return from, it is about half as dear.
  [[gnu::always_inline]] void ship_if_scouted(Slot slot, BlockNumber block, std::uint64_t place,
                                              const void* from) {
    if (from != scouted_from_ || slot != listing_.type.slot || list_.reads != 0 ||
        block == own_block_ || detail::context.written != 0 ||
        globals::heap::allocations != list_.allocations_before || !outbox_.has_room_for({slot}) ||
        !ambient_.may_move())
      return;
    put_header(outbox_.add({slot}, static_cast<std::uint32_t>(block)), place);
    ++shipped_;
    leave();
  }
  // These two are for a fiber of a list, at a read or `on` that the kernel made from `from`. They
  // don't return if the iteration is abandoned. The first gives false if the read must wait.
  bool serve(const View& view, BlockNumber block, std::uint64_t place, const void* from,
             Bits& value);
  CallPlace place_call(const View& view, BlockNumber block, std::uint64_t place, const void* from);
  // After kCarried: the call's packed result.
  void give_carried_result(std::vector<std::byte>& result);
  // After kAtItsBlock: if there is a mark, the iteration may move on once the call has ended.
  std::optional<CallMark> take_mark() { return std::exchange(mark_, {}); }
  void note_result(CallMark mark, Bytes result);
  // What a read that had to wait gave.
  void note_read(Slot slot, BlockNumber block, std::uint64_t place, Bits value);
  // How many of the next `count` iterations started on this worker, as far as the report goes.
  std::size_t count_as_own(std::size_t count) {
    count = std::min(count, listing_.own);
    listing_.own -= count;
    return count;
  }
  // The running iteration ends on a fiber of its own, and then calls end_detached().
  void detach();
  void end_detached() { --detached_; }

 private:
  friend class StagedRunner;

  static constexpr std::size_t kMostInTurn = 2048;
  static constexpr BlockNumber kNoBlock = ~BlockNumber{0};
  static constexpr std::uint32_t kStaying = ~0U;  // As RecordList::reads.

  // It tells a carried value from that of another element, which a body that is not a function of
  // its index and the snapshot might ask for the second time.
  static exchange::Word tag_of(Slot slot, BlockNumber block, std::uint64_t place) {
    return static_cast<exchange::Word>(place + block * 0x9e3779b1 + slot * 0x85ebca6bU);
  }

  const exchange::Word* running() const { return list_.next - list_.words; }
  void put_header(exchange::Word* record, std::uint64_t place) const {
    record[0] = (running()[0] & ~hint_mask_) | ((place >> hint_drop_) & hint_mask_);
    record[1] = running()[1];
  }
  void prepare();
  void start_list(std::size_t count);
  void note_finished(const exchange::Word* first);
  void end_list();
  void drop_after_failure();
  bool is_own_block(Slot slot, BlockNumber block) const {
    return block == own_block_ && targets_[slot].is_logged;
  }
  bool lacks(const View& view, BlockNumber block);
  bool is_far(const View& view, BlockNumber block);
  bool has_unread_block() const;
  bool may_leave(const void* from);
  bool holds_only_own_memory();
  bool is_bare(const void* from);
  void stay();
  void leave_for(exchange::RecordType::Kind kind, Slot slot, BlockNumber block,
                 std::uint64_t place);
  [[noreturn, gnu::noinline]] void leave();

  ThreadScheduler& thread_;
  Launch& launch_;
  const ambient::Ambient& ambient_;
  RecordOutbox& outbox_;
  placement::Average& record_ns_;
  std::vector<detail::Target> targets_;
  std::vector<const std::uintptr_t*> empty_tables_;
  std::uint32_t hint_mask_ = 0;  // All the spare bits.
  int hint_drop_ = 0;
  bool is_beyond_memory_ = false;  // Some array is on disk.

  Listing listing_;
  detail::RecordList list_;
  BlockNumber own_block_ = kNoBlock;            // The loop's, unless the list is of queued records.
  const void* scouted_from_ = nullptr;          // Set only while a fiber is scouting.
  absl::InlinedVector<BlockNumber, 8> absent_;  // Neighbours of a queued list's block.
  bool has_list_ = false;
  bool logs_ = false;
  const exchange::Word* end_ = nullptr;
  std::size_t count_ = 0;
  std::size_t shipped_ = 0;
  std::size_t detached_ = 0;
  double taken_ns_ = 0;
  Duration slept_{};  // Of that.
  Index filtered_below_ = 0;
  std::optional<workspace::BlockMemory> space_;
  std::vector<exchange::Word> missed_;         // Records to run again with logging.
  std::vector<const exchange::Word*> left_;    // The records of this turn that have been abandoned,
  const exchange::Word** left_end_ = nullptr;  // up to here.
  bool is_rerun_ = false;
  std::array<bool, 3> misses_often_{};  // By the values carried.
  MutableBuffer values_{0};
  std::vector<Index> iterations_;

  // The running iteration's values beyond those that it carried.
  std::array<exchange::Word, 3 * exchange::kMostCarried> logged_{};
  const std::uintptr_t* const* tables_ = nullptr;  // The thread's real ones.
  std::optional<CallMark> mark_;
  OwnedBlocks owned_{list_, kStaying};
  std::array<void*, 5> exit_{};        // For __builtin_setjmp.
  std::array<const void*, 2> bare_{};  // The latest that were found to be.
  absl::flat_hash_map<const void*, bool> examined_;
};

}  // namespace tarn::worker
