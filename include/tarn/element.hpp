// One element of an array, as named by `a(i, j)`.
#pragma once

#include <cmath>
#include <cstdint>
#include <limits>
#include <type_traits>
#include <utility>

#include "tarn/detail/compiler.hpp"
#include "tarn/detail/context.hpp"
#include "tarn/detail/dense.hpp"
#include "tarn/detail/flat.hpp"
#include "tarn/detail/mixed_math.hpp"
#include "tarn/detail/staged.hpp"
#include "tarn/error.hpp"

namespace tarn {

// In a body, reads see the loop's snapshot and the iteration's own writes. In a step they see the
// step's writes so far. Elsewhere each operation is linearizable, saved on return, and safe from
// any thread.
//
// An element can be used only where it is named, so `auto t = a(i)` can't become a silent alias: a
// later use of `t` does not compile. Write `double t = a(i)`.
template <ElementValue T, int Rank>
class Element : detail::mixed_math::Operand {
 public:
  using Value = T;

  [[gnu::always_inline]] Element(detail::Slot slot, const std::array<detail::Axis, Rank>& axes,
                                 const Point<Rank>& index)
      : slot_(slot), last_axis_(axes[Rank - 1]) {
    // A loop would be unrolled too late for the compiler to take the element apart cheaply.
    if constexpr (Rank > 3) add_axis<Rank - 4>(axes, index);
    if constexpr (Rank > 2) add_axis<Rank - 3>(axes, index);
    if constexpr (Rank > 1) add_axis<Rank - 2>(axes, index);
    row_ = {slot, row_.inside, block_, place_};
    add_axis<Rank - 1>(axes, index);
  }
  Element(const Element&) = delete;
  ~Element() = default;

  // `c ? a(i) : 0` would convert the element to the other operand's type. Where that is not the
  // type which two numbers would have, a conversion the other way makes it ambiguous, and so it
  // does not compile. Write `c ? +a(i) : 0`.
  template <detail::mixed_math::Narrows<T> Other>
  Element(Other /*number*/) {  // NOLINT(google-explicit-constructor)
    static_assert(std::is_class_v<Other>, "only an array makes elements");  // clang skips `delete`.
  }

  [[gnu::always_inline]] operator T() && { return read(); }  // NOLINT(google-explicit-constructor)
  operator T() const& = delete;  // Use `double t = a(i)`, not `auto t = a(i)`.

  // NOLINTBEGIN(misc-unconventional-assign-operator): an element must not become an lvalue.
  [[gnu::always_inline]] T operator=(T value) && { return assign(value); }
  // No unnamed element binds to this, so `a(i) = b(j)` takes the one above, and reads first.
  void operator=(const volatile Element&) = delete;
  // NOLINTEND(misc-unconventional-assign-operator)

  // In a loop, increments from all iterations count. Integers wrap, and floats are summed exactly.
  template <class Increment>
  [[gnu::always_inline]] void operator+=(Increment&& increment) && {
    add_number(promoted(std::forward<Increment>(increment)));
  }
  template <class Decrement>
  [[gnu::always_inline]] void operator-=(Decrement&& decrement) && {
    add_number(negated(promoted(std::forward<Decrement>(decrement))));
  }
  void operator++() && { add(1); }
  void operator++(int) && { add(1); }
  void operator--() && { add(negated(T{1})); }
  void operator--(int) && { add(negated(T{1})); }

  // Leave the lesser or the greater of the element and a value. In a loop, those of all iterations
  // count, and come after the increments. As for tarn::min, -0 is less than +0 and a NaN wins.
  // It fails if the value should be left, and the element's type can't hold it.
  template <class Bound = T>
  requires std::is_scalar_v<Bound>
  [[gnu::always_inline]] void lower_to(Bound value) && {
    limit(detail::Write::Kind::kLower, as_bound<true>(+value));
  }
  template <class Bound = T>
  requires std::is_scalar_v<Bound>
  [[gnu::always_inline]] void raise_to(Bound value) && {
    limit(detail::Write::Kind::kRaise, as_bound<false>(+value));
  }
  // For another element, or any object that converts to a number.
  template <class Bound>
  requires std::is_class_v<std::remove_cvref_t<Bound>>
  [[gnu::always_inline]] void lower_to(Bound&& value) && {
    limit(detail::Write::Kind::kLower, as_bound<true>(+std::forward<Bound>(value)));
  }
  template <class Bound>
  requires std::is_class_v<std::remove_cvref_t<Bound>>
  [[gnu::always_inline]] void raise_to(Bound&& value) && {
    limit(detail::Write::Kind::kRaise, as_bound<false>(+std::forward<Bound>(value)));
  }

  // In a loop, these are a read and an assignment.
  template <class Factor>
  void operator*=(Factor&& factor) && {
    update([by = +std::forward<Factor>(factor)](T value) { return static_cast<T>(value * by); });
  }
  template <class Factor>
  void operator/=(Factor&& divisor) && {
    update([by = +std::forward<Factor>(divisor)](T value) { return static_cast<T>(value / by); });
  }

  // As for std::atomic. Neither may be used in a body.
  T fetch_add(T increment) && {
    return detail::from_bits<T>(detail::fetch_add(slot_, index_, detail::to_bits(increment)));
  }
  bool compare_exchange(T& expected, T desired) && { return exchange(expected, desired); }

  // For the library's own bodies: where the element lies if its block is at hand, or else null. The
  // rest of the block's row follows it. Any other access may move them.
  const T* address() const {
    if (!inside_ || (detail::context.written & bit()) != 0) return nullptr;
    const std::uintptr_t base = detail::context.tables[slot_][block_];
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    return base == 0 ? nullptr : reinterpret_cast<const T*>(base + place_ * sizeof(T));
  }
  bool is_inside() const { return inside_; }  // Never, in a cyclic array.
  detail::Slot slot() const { return slot_; }
  const detail::Point4& index() const { return index_; }

 private:
  using Version = detail::Version;

  template <int kAxis>
  [[gnu::always_inline]] void add_axis(const std::array<detail::Axis, Rank>& axes,
                                       const Point<Rank>& index) {
    constexpr bool kIsLast = kAxis == Rank - 1;
    const detail::Axis& axis = axes[kAxis];
    const Index at = index_[kMaxRank - Rank + kAxis] = index[kAxis];
    if (!kIsLast) row_.inside &= static_cast<std::uint64_t>(at) < axis.limit;
    inside_ = inside_ && static_cast<std::uint64_t>(at) < axis.limit;
    block_ += axis.block_extent.divide(at) * (kIsLast ? 1 : axis.block_stride);
    place_ += static_cast<std::uint64_t>(at) * (kIsLast ? 1 : axis.element_stride);
    is_within_ &= static_cast<std::uint64_t>(at) < axis.limit;
    position_ = position_ * axis.limit + static_cast<std::uint64_t>(at);
  }

  [[gnu::always_inline]] detail::flat::Access flat() const {
    return {slot_, is_within_, position_, block_, index_[0], index_[1], index_[2], index_[3]};
  }

  [[gnu::always_inline]] static bool is_in_body() {
    return is_in(Version::kFlat) || is_in(Version::kDense) || is_in(Version::kStaged) ||
           detail::context.in_body;
  }
  static std::uint64_t all_if(bool condition) { return -static_cast<std::uint64_t>(condition); }
  [[gnu::always_inline]] std::uint64_t bit() const { return std::uint64_t{1} << (slot_ % 64); }

  // NOLINTBEGIN(performance-no-int-to-ptr): a shifted address is not a valid pointer until it is
  // indexed.
  [[gnu::always_inline]] T read() const {
    if (is_in(Version::kFlat)) return flat().template read<T>();
    if (is_in(Version::kDense)) return detail::dense::read<T>(row_, last_axis_, index_[3]);
    if (is_in(Version::kStaged)) return detail::staged::read<T, Rank>(slot_, index_, place_);
    const detail::Context& context = detail::context;
    if (is_in(Version::kWindowed) || is_in(Version::kTraced) || is_in(Version::kUnchecked))
      return read_in_window();
    if (inside_ && (__builtin_expect((context.written & bit()) == 0, 1) || is_beside_writes()))
        [[likely]] {
      const std::uintptr_t base = context.tables[slot_][block_];
      if (base != 0) [[likely]]
        return *reinterpret_cast<const T*>(base + place_ * sizeof(T));
      return detail::from_bits<T>(detail::read_absent(slot_, block_, place_));
    }
    return detail::from_bits<T>(detail::read(slot_, index_[0], index_[1], index_[2], index_[3]));
  }

  [[gnu::always_inline]] bool is_beside_writes() const {
    const detail::WrittenBox& box = detail::context.box;
    const auto misses = [&](int a) __attribute__((always_inline)) {
      return index_[a] < box.low[a] || index_[a] > box.high[a];
    };
    return (box.slots & bit()) != 0 && ((Rank > 3 && misses(0)) || (Rank > 2 && misses(1)) ||
                                        (Rank > 1 && misses(2)) || misses(3));
  }

  [[gnu::always_inline]] T read_in_window() const {
    detail::Window& window = detail::context.window;
    const auto within = [&](int a) {
      return static_cast<std::uint64_t>(index_[a]) - window.first[a];
    };
    if (is_in(Version::kTraced)) {
      const auto note = [&](int a, std::uint64_t excess) {
        window.excess[a] =
            detail::Window::Excess(static_cast<std::uint64_t>(window.excess[a]) | excess);
      };
      note(kMaxRank, all_if(slot_ != window.slot));
#pragma GCC unroll 4
      for (int a = kMaxRank - Rank; a < kMaxRank; ++a)
        note(a, within(a) | (window.count[a] - 1 - within(a)));
      return window.guard_page.at<T>(place_);
    }
    if (is_in(Version::kWindowed)) {
      // All but the last axis go into one limit, so that an inner loop is left with one test.
      std::uint64_t limit = window.count[kMaxRank - 1] &
                            all_if((slot_ == window.slot) & (detail::context.written == 0));
#pragma GCC unroll 4
      for (int a = kMaxRank - Rank; a < kMaxRank - 1; ++a)
        limit &= all_if(within(a) < static_cast<std::uint64_t>(window.count[a]));
      if (within(kMaxRank - 1) >= limit) detail::leave_window();
    }
    return static_cast<const T*>(window.values)[place_ - window.shift];
  }

  [[gnu::always_inline]] T assign(T value) const {
    if (is_in(Version::kFlat)) return flat().assign(value), value;
    if (is_in(Version::kDense)) {
      detail::dense::assign(row_, index_, value);
      return value;
    }
    if (is_in(Version::kStaged)) {
      stage<detail::staged::Kind::kAssign>(value);
      return value;
    }
    detail::Context& context = detail::context;
    bool own = (context.written & bit()) == 0;
#pragma GCC unroll 4
    for (int a = kMaxRank - Rank; a < kMaxRank; ++a) own = own && index_[a] == context.index[a];
    if (own && context.targets[slot_].values != 0) [[likely]] {
      const detail::Target target = context.targets[slot_];
      *reinterpret_cast<T*>(target.values + place_ * sizeof(T)) = value;
      *reinterpret_cast<detail::Mark*>(target.marks + place_) = detail::Mark::kWritten;
      context.written |= bit();
    } else if (own && inside_ && context.log.next != context.log.end &&
               context.targets[slot_].is_logged) {
      log(detail::Write::Kind::kAssignment, value);
    } else {
      detail::assign(slot_, index_[0], index_[1], index_[2], index_[3], detail::to_bits(value));
    }
    return value;
  }
  // NOLINTEND(performance-no-int-to-ptr)

  [[gnu::always_inline]] bool may_log_increment() const {
    const detail::WriteLog& writes = detail::context.log;
    return inside_ && writes.next != writes.end &&
           writes.may_increment[slot_] == detail::Mark::kWritten;
  }

  [[gnu::always_inline]] void add(T increment) const {
    if (is_in(Version::kFlat)) return flat().template add<T>(increment);
    if (is_in(Version::kDense)) return detail::dense::add(row_, index_, increment);
    if (is_in(Version::kStaged)) return stage<detail::staged::Kind::kAdd>(increment);
    if (may_log_increment()) [[likely]] {
      log(detail::Write::Kind::kIncrement, increment);
    } else {
      detail::add(slot_, index_[0], index_[1], index_[2], index_[3], detail::to_bits(increment));
    }
  }

  [[gnu::always_inline]] void add_wide(double increment) const {
    if (is_in(Version::kFlat)) return flat().template add<T>(increment);
    if (is_in(Version::kDense)) return detail::dense::add(row_, index_, increment);
    if (is_in(Version::kStaged)) return stage<detail::staged::Kind::kAddWide>(increment);
    if (may_log_increment()) [[likely]] {
      log(detail::Write::Kind::kWideIncrement, increment);
    } else {
      detail::add_wide(slot_, index_[0], index_[1], index_[2], index_[3], increment);
    }
  }

  // Conversion keeps the order of all values within T's range. One beyond it either changes
  // nothing, like the nearest that is within, or can't be stored.
  template <bool kLowers, class Number>
  [[gnu::always_inline]] static T as_bound(Number value) {
    if constexpr (std::is_integral_v<T> && std::is_arithmetic_v<Number> &&
                  !std::is_same_v<Number, T>) {
      using Wide = std::conditional_t<std::is_integral_v<Number>, __int128, long double>;
      constexpr T kLeast = std::numeric_limits<T>::min(), kMost = std::numeric_limits<T>::max();
      const auto wide = static_cast<Wide>(value);
      if (kLowers ? wide >= Wide{kMost} : wide <= Wide{kLeast}) return kLowers ? kMost : kLeast;
      if (!(wide > Wide{kLeast} - 1 && wide < Wide{kMost} + 1)) [[unlikely]] {
        constexpr const char* kWhy =
            "lower_to or raise_to was given a value that the array's type can't hold. Use an array "
            "of a wider type";
        if (is_in_body()) detail::refuse_body(kWhy);
        throw Error(kWhy);
      }
    }
    return static_cast<T>(value);
  }

  // The call rules out the versions that can't come back from the runtime.
  [[gnu::always_inline]] void limit(detail::Write::Kind kind, T value) const {
    if (!is_in(Version::kFlat) && !is_in(Version::kDense) && !is_in(Version::kStaged) &&
        may_log_increment())
      return log(kind, value);
    detail::limit(slot_, index_[0], index_[1], index_[2], index_[3], kind, detail::to_bits(value));
  }

  template <class Number>
  [[gnu::always_inline]] void log(detail::Write::Kind kind, Number value) const {
    detail::context.log.add({slot_, kind, static_cast<std::uint32_t>(block_),
                             static_cast<std::uint32_t>(place_), detail::to_bits(value)});
    detail::context.written |= bit();
    detail::context.box.slots = 0;
  }

  template <detail::staged::Kind kKind, class Number>
  [[gnu::always_inline]] void stage(Number value) const {
    detail::staged::write<Rank, kKind>(slot_, index_, value);
  }

  // An operand, in the type in which C++ would add it to a T.
  template <class Number>
  [[gnu::always_inline]] static auto promoted(Number&& number) {
    return static_cast<decltype(T{} + std::declval<Number>())>(std::forward<Number>(number));
  }

  // A wider floating-point number is not rounded before it is added: a body adds it as doubles.
  template <class Number>
  [[gnu::always_inline]] void add_number(Number number) const {
    static_assert(std::is_floating_point_v<T> || !std::is_floating_point_v<Number>,
                  "an integer element can't take a floating-point increment, as the sum would "
                  "depend on the order. Convert the increment, or write a(i) = a(i) + x");
    if constexpr (std::is_floating_point_v<T> && !std::is_same_v<Number, T>) {
      if (is_in_body()) {
        auto part = static_cast<double>(number);
        add_wide(part);
        if constexpr (!std::is_same_v<Number, double>) {
          if (std::isinf(part) && part != number)
            detail::refuse_body(
                "the body added a number that is too large for a double to an element, and the "
                "exact sum can't hold it. Scale the increments down");
          while (std::isfinite(part) && (part = static_cast<double>(number -= part)) != 0)
            add_wide(part);
        }
        return;
      }
      if (static_cast<T>(number) != number && !std::isnan(static_cast<T>(number))) {
        if constexpr (std::is_same_v<Number, double> || std::is_same_v<Number, long double>) {
          if (detail::add_wide_in_step(slot_, index_, number)) return;
        }
        return update([number](T value) { return static_cast<T>(value + number); });
      }
    }
    add(static_cast<T>(number));
  }

  template <class Number>
  static Number negated(Number value) {
    if constexpr (std::is_integral_v<Number>) {
      return static_cast<Number>(0 - static_cast<std::uint64_t>(value));
    } else {
      return -value;
    }
  }

  bool exchange(T& expected, T desired) const {
    const detail::Bits wanted = detail::to_bits(expected);
    const detail::Bits found =
        detail::compare_exchange(slot_, index_, wanted, detail::to_bits(desired));
    expected = detail::from_bits<T>(found);
    return found == wanted;
  }

  template <class Function>
  [[gnu::always_inline]] void update(Function function) const {
    T value = read();
    if (is_in_body()) {
      assign(function(value));
      return;
    }
    while (!exchange(value, function(value))) {
    }
  }

  detail::Slot slot_;
  bool inside_ = true;
  bool is_within_ = true;  // The same, found without branches.
  std::uint64_t block_ = 0;
  std::uint64_t place_ = 0;
  std::uint64_t position_ = 0;  // In the whole array, in row-major order.
  detail::Point4 index_{};
  detail::dense::RowOfArray row_;
  detail::Axis last_axis_;
};

}  // namespace tarn
