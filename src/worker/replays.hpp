// The cheaper way to wait for a remote read: abandon the iteration, and run it again once the value
// is here.
//
// An abandoned iteration takes a few words where a suspended one takes its stack, so many more can
// wait, in larger batches. But it is only safe while the iteration has done nothing that must be
// undone.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <deque>
#include <vector>

#include "worker/cursor.hpp"
#include "worker/globals/allocate.hpp"

namespace tarn::worker {

// Abandoned iterations, each with the values that it has had and the key of the one that it lacks.
class Abandoned {
 public:
  const std::uint64_t* data() const { return words_.data(); }
  std::size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }

  // Adds `count` words, in space for at least `room`.
  std::uint64_t* append(std::size_t count, std::size_t room) {
    if (size_ + room > words_.size()) [[unlikely]]
      words_.resize(2 * (size_ + room));
    return words_.data() + std::exchange(size_, size_ + count);
  }
  // Keeps the space here for the next batch.
  Abandoned take() {
    Abandoned taken;
    taken.words_.assign(data(), data() + size_);
    taken.size_ = std::exchange(size_, 0);
    return taken;
  }

 private:
  std::vector<std::uint64_t> words_;
  std::size_t size_ = 0;
};

class Replays {
 public:
  // Names an element in one word, unless its slot is too high.
  static std::uint64_t key_of(Slot slot, layout::Place place) {
    return slot >> kSlotBits != 0 ? kNoKey
                                  : (place.block << kOffsetBits | place.offset) << kSlotBits | slot;
  }

  // `driver` is the function that calls the kernel's rows. It must pass exit() to __builtin_setjmp
  // first.
  explicit Replays(const void* driver) : driver_(driver) {}
  void** exit() { return exit_.data(); }
  void begin_row() { allocations_ = globals::heap::allocations; }

  // A value that the iteration being replayed waited for, or null.
  const Bits* find(std::uint64_t key) const {
    for (std::size_t k = 0; k < known_words_; k += 2)
      if (known_[k] == key) return &known_[k + 1];
    return nullptr;
  }
  // Spares the replay of an iteration that has not waited before a read that it has already made.
  void remember(std::uint64_t key, Bits value) {
    known_[0] = key;
    known_[1] = value;
    known_words_ = key == kNoKey ? 0 : 2;
  }
  void forget() { known_words_ = 0; }

  // Whether the iteration that has called the runtime, from `return_address`, has nothing to clean
  // up, and little to lose.
  bool may_leave(const void* return_address) {
    return detail::context.written == 0 && globals::heap::allocations == allocations_ &&
           (return_address == bare_[0] || return_address == bare_[1] || is_bare(return_address));
  }
  bool may_abandon(std::uint64_t key, const void* return_address) {
    return known_words_ < known_.size() && key != kNoKey && may_leave(return_address);
  }
  // The iteration has done work that is not worth repeating.
  void keep_iteration() { --allocations_; }
  [[noreturn, gnu::noinline]] void leave();

  [[noreturn]] void abandon(Abandoned& into, OpenPiece& piece, Index position, std::uint64_t key) {
    std::uint64_t* record = into.append(3 + known_words_, 3 + known_.size());
    record[0] = reinterpret_cast<std::uintptr_t>(&piece);
    record[1] = static_cast<std::uint64_t>(position) << 8 | (known_words_ + 2);
    if (known_words_ > 0) std::memcpy(record + 2, known_.data(), sizeof known_);
    record[2 + known_words_] = key;
    leave();
  }

  // `values` has one for each iteration.
  void add(Abandoned iterations, Buffer values) {
    ready_.push_back({std::move(iterations), std::move(values)});
  }
  bool has_ready() const { return !ready_.empty(); }
  // The next iteration to replay, by its piece and its position in that.
  std::pair<OpenPiece*, Index> take() {
    Ready& ready = ready_.front();
    const std::uint64_t* record = ready.iterations.data() + ready.words_taken;
    known_words_ = record[1] & 0xff;
    known_[0] = record[2];
    for (std::size_t k = 2; k < known_words_; k += 2) {
      known_[k - 1] = record[k + 1];
      known_[k] = record[k + 2];
    }
    std::memcpy(&known_[known_words_ - 1], ready.values.data() + ready.taken++ * sizeof(Bits),
                sizeof(Bits));
    const std::pair next(reinterpret_cast<OpenPiece*>(record[0]),
                         static_cast<Index>(record[1] >> 8));
    ready.words_taken += 1 + known_words_;
    if (ready.words_taken == ready.iterations.size()) ready_.pop_front();
    return next;
  }

 private:
  static constexpr int kSlotBits = 12;
  static constexpr std::uint64_t kNoKey = 0;
  static constexpr std::size_t kMostReplays = 3;  // Each repeats all that went before.

  struct Ready {
    Abandoned iterations;
    Buffer values;
    std::size_t words_taken = 0;
    std::size_t taken = 0;
  };

  bool is_bare(const void* return_address);

  const void* const driver_;

  std::array<void*, 5> exit_{};  // For __builtin_setjmp.
  std::uint64_t allocations_ = 0;
  std::array<std::uint64_t, 2 * kMostReplays> known_{};  // Keys and values.
  std::size_t known_words_ = 0;
  std::array<const void*, 2> bare_{};  // The latest that were found to be.
  absl::flat_hash_map<const void*, bool> examined_;
  std::deque<Ready> ready_;
};

}  // namespace tarn::worker
