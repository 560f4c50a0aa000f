// What an element access needs in order to be inlined, and the calls that it falls back on.
#pragma once

#include <cstdint>
#include <cstring>

#include "tarn/detail/version.hpp"
#include "tarn/domain.hpp"

namespace tarn::detail {

// An array's number among those that this program has opened.
using Slot = std::uint32_t;
inline constexpr Slot kNoSlot = 0;

// An element's bytes, extended with zeros.
using Bits = std::uint64_t;

template <class T>
Bits to_bits(T value) {
  Bits bits = 0;
  __builtin_memcpy(&bits, &value, sizeof value);  // Not by way of seen_nans.hpp.
  return bits;
}

template <class T>
T from_bits(Bits bits) {
  T value;
  std::memcpy(&value, &bits, sizeof value);
  return value;
}

// Divides an index by a block's extent with one multiplication. Exact while their product fits in
// 64 bits.
struct Divisor {
  std::uint64_t reciprocal = 0;

  static constexpr Divisor of(Index extent) {
    return {~std::uint64_t{0} / static_cast<std::uint64_t>(extent)};
  }
  constexpr std::uint64_t divide(Index index) const {
    const __uint128_t next = static_cast<std::uint64_t>(index) + 1;
    return static_cast<std::uint64_t>((next * reciprocal) >> 64);
  }
};

// How one axis of an index contributes to a block's number and to a place in it.
struct Axis {
  std::uint64_t limit = 0;  // Indices from here up take the slow path.
  Divisor block_extent;
  std::uint32_t block_stride = 0;
  std::uint32_t element_stride = 0;
};

enum class Mark : std::uint8_t { kUnwritten, kWritten };

// Where the running iteration may write its own element of an array. Like the addresses in
// Context::tables, these are shifted so that an array's indices, not a block's, apply to them.
struct Target {
  std::uintptr_t values = 0;
  std::uintptr_t marks = 0;
  bool is_logged = false;  // It has no such place, and goes to the WriteLog.
  // Where a dense row puts an iteration's one increment of it, in eight bytes.
  std::uintptr_t terms = 0;
  std::uintptr_t term_marks = 0;
};

// A page that can't be read. The compiler drops a load that nothing depends on, and any other load
// from here leaves the window. The stride is 0, so that every place is in the page.
struct GuardPage {
  const void* values = nullptr;
  std::uint64_t stride = 0;

  template <class T>
  [[gnu::always_inline]] T at(std::uint64_t place) const {
    return static_cast<const T*>(values)[place * stride];
  }
};

// The one block that a call may read in its windowed, traced and unchecked versions.
struct Window {
  Slot slot = kNoSlot;
  const void* values = nullptr;
  std::uint64_t shift = 0;
  Point4 first{};
  Point4 count{};
  // Negative once a traced read has missed it along that axis, or, for the last, been of another
  // array. Kept apart, most of them can be worked out before a body's loops.
  enum class Excess : Index {};
  std::array<Excess, kMaxRank + 1> excess{};
  GuardPage guard_page;
};

// A `+=`, a limit, or an assignment of the iteration's own element, as a body notes it.
struct Write {
  // The bits are an element's, but a wide increment's are a double's, whichever float it is for.
  enum class Kind : std::uint32_t { kIncrement, kWideIncrement, kAssignment, kLower, kRaise };
  Slot slot;
  Kind kind;
  std::uint32_t block;
  std::uint32_t place;  // The low bits, from the block's shifted address.
  Bits bits;
};

// Writes wait here until it is full, and are then passed on together.
struct WriteLog {
  Write* next = nullptr;
  Write* end = nullptr;
  const Mark* may_increment = nullptr;  // By slot.
  std::uint64_t own = 0;                // How many of the latest are the running iteration's.

  [[gnu::always_inline]] void add(const Write& write) {
    *next++ = write;
    ++own;
  }
};

// A box around the lines that the running iteration has assigned. A read outside it needs no help.
struct WrittenBox {
  std::uint64_t slots = 0;  // As Context::written, for arrays that have no writes elsewhere.
  Point4 low{}, high{};

  void cover(int axis, Index at) {
    low[axis] = at < low[axis] ? at : low[axis];
    high[axis] = at > high[axis] ? at : high[axis];
  }
};

inline constexpr int kNoError = 0;

// The running iteration.
struct Context {
  // One bit for each slot, modulo 64, set once the iteration has written that array. Outside a body
  // all are set, which sends every access down the slow path.
  std::uint64_t written = ~std::uint64_t{0};
  const std::uintptr_t* const* tables = nullptr;  // By slot and block: its address here, or 0.
  const Target* targets = nullptr;                // By slot.
  Point4 index{};
  bool attention = false;  // end_iteration() must be called.
  bool in_body = false;
  WriteLog log;
  WrittenBox box;
  Window window;
  // In a parallel launch, errno. The runtime must learn which iteration has set it.
  const int* error_number = &kNoError;

  [[gnu::always_inline]] bool needs_attention() const {
    return (int{attention} | *error_number) != 0;
  }
};

[[gnu::tls_model("initial-exec")]] extern constinit thread_local Context context;

// It never throws. But were it noexcept, a body with destructors would have no table of them to be
// found by.
[[noreturn, gnu::cold]] void leave_window();

// These take the index in registers, which keeps a body's frame small.
Bits read(Slot slot, Index i, Index j, Index k, Index l);
void assign(Slot slot, Index i, Index j, Index k, Index l, Bits value);
void add(Slot slot, Index i, Index j, Index k, Index l, Bits increment);
void limit(Slot slot, Index i, Index j, Index k, Index l, Write::Kind kind, Bits value);
// Only in a body, and for an element of either float type.
void add_wide(Slot slot, Index i, Index j, Index k, Index l, double increment);
// Outside a body, for a float. False if it has done nothing, as the sum needs the element's value.
bool add_wide_in_step(Slot slot, const Point4& index, double increment);
bool add_wide_in_step(Slot slot, const Point4& index, long double increment);

// In a body: an element that the iteration has not written, of a block that is not in its table.
// `place` is from the block's shifted address.
Bits read_absent(Slot slot, std::uint64_t block, std::uint64_t place);

// In a body: fails its loop, even if the body catches what this throws.
[[noreturn, gnu::cold]] void refuse_body(const char* cause);

// Each returns the value that it found.
Bits fetch_add(Slot slot, const Point4& index, Bits increment);
Bits compare_exchange(Slot slot, const Point4& index, Bits expected, Bits desired);

// Passes on the iteration's writes. It does not return if the iteration was ever suspended, because
// the rest of its row or list has then been run by another fiber.
void end_iteration();

}  // namespace tarn::detail
