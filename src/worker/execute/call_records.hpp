// The bytes of shipped calls and their results. Only copies of one executable exchange them.
#pragma once

#include <cstdint>
#include <cstring>
#include <memory>

#include "worker/workspace/own_writes.hpp"
#include "worker/workspace/snapshot.hpp"

namespace tarn::worker {

// Followed by `size` bytes, and then by the writes that the iteration has made so far.
struct CallHeader {
  // kDeclined: the reply had no room for the result, and the caller must make the call itself.
  enum class Verdict : std::uint8_t { kOk, kFailed, kCrashed, kDeclined };
  Verdict state = Verdict::kOk;   // In a result. After a failure, the bytes are the cause.
  Reason reason = Reason::kNone;  // For a failure.
  std::uint8_t copies = 0;        // In a call: whether to copy its block before running it.
  std::uint8_t math_error = 0;  // In a result: what the call has left in errno, if EDOM or ERANGE.
  std::uint32_t size = 0;
  std::uint32_t writes = 0;
  // In a call: the block that it names.
  detail::Slot slot = detail::kNoSlot;
  std::uint32_t block = 0;
  // In a call: how large a result its caller expects. In a declined result: how large it was, or 0
  // if the call was not made.
  std::uint32_t result_bytes = 0;
  Index iteration = 0;  // In a call: the row-major position of the one that made it.
};

struct CallRecord {
  explicit CallRecord(const std::byte* start) : bytes(start + sizeof header) {
    std::memcpy(&header, start, sizeof header);
  }

  // Calls `visit(slot, place, is_term, bits)` for each write, in order.
  template <class Visit>
  void for_each_write(Visit visit) const {
    for (std::uint32_t k = 0; k < header.writes; ++k) {
      const std::byte* in = bytes + header.size + k * sizeof(Write);
      const auto write = detail::unpack<Write>(in);
      visit(write.slot, layout::Place{write.block, write.offset}, write.is_term != 0, write.bits);
    }
  }
  const std::byte* end() const { return bytes + header.size + header.writes * sizeof(Write); }

  struct Write {
    detail::Slot slot;
    std::uint32_t block;
    std::uint32_t offset;
    std::uint32_t is_term;
    detail::Bits bits;
  };

  CallHeader header;
  const std::byte* bytes;
};

class CallRecords {
 public:
  std::size_t size() const { return size_; }

  // Begins a record, and returns the space for its bytes.
  std::byte* begin(const CallHeader& header) {
    last_ = size_;
    std::byte* start = grow(sizeof header + header.size);
    std::memcpy(start, &header, sizeof header);
    return start + sizeof header;
  }

  // Where the last record begins.
  std::size_t last() const { return last_; }
  // Drops the records from there on, and frees their memory.
  void cut_at(std::size_t size) {
    const MutableBuffer kept(size);
    std::copy_n(bytes_.data(), size, kept.data());
    bytes_ = kept;
    size_ = size;
  }

  // Adds to the last record.
  void add(const workspace::OwnWrites::Entry& entry) {
    const auto block = static_cast<std::uint32_t>(entry.place.block);
    if (entry.assigned) add({entry.slot, block, entry.place.offset, 0, *entry.assigned});
    entry.for_each_term([&](std::uint32_t offset, detail::Bits term) {
      add({entry.slot, block, offset, 1, term});
    });
  }

  void note_math_error(int number) {
    change_last([=](CallHeader& header) { header.math_error = static_cast<std::uint8_t>(number); });
  }

  Buffer take() { return std::exchange(bytes_, MutableBuffer(0)).freeze(std::exchange(size_, 0)); }

 private:
  void add(const CallRecord::Write& write) {
    std::memcpy(grow(sizeof write), &write, sizeof write);
    change_last([](CallHeader& header) { ++header.writes; });
  }

  void change_last(auto change) {
    CallHeader header = CallRecord(bytes_.data() + last_).header;
    change(header);
    std::memcpy(bytes_.data() + last_, &header, sizeof header);
  }

  std::byte* grow(std::size_t more) {
    if (size_ + more > bytes_.size()) {
      const MutableBuffer larger(std::max<std::size_t>(2 * (size_ + more), 32 << 10));
      std::copy_n(bytes_.data(), size_, larger.data());
      bytes_ = larger;
    }
    return bytes_.data() + std::exchange(size_, size_ + more);
  }

  MutableBuffer bytes_{0};
  std::size_t size_ = 0;
  std::size_t last_ = 0;
};

}  // namespace tarn::worker
