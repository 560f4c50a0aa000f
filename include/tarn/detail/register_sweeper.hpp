// Sweeps a stencil of radius 1 several rows at once, with the values that they share in registers.
#pragma once

#include <type_traits>
#include <utility>

#include "tarn/detail/sweep_box.hpp"
#include "tarn/detail/unchanged.hpp"
#include "tarn/detail/vectors.hpp"

namespace tarn {
template <class T, int Rank>
class Neighbourhood;
}  // namespace tarn

namespace tarn::detail {

// It depends on the optimiser dropping most of its code. A sanitizer's checks would keep all that,
// and take many minutes to compile.
#if TARN_WIDER_TARGETS && defined(__OPTIMIZE__) && !TARN_SANITIZED
// No macro shows -fsanitize=undefined, but with it g++ won't assume that an address is not null.
template <auto kAddress>
inline constexpr bool kIsKnownNotNull = requires {
  typename std::enable_if_t<kAddress != nullptr>;
};
inline constexpr bool kSweepsInRegisters = kIsKnownNotNull<&refuse_reach>;
#else
inline constexpr bool kSweepsInRegisters = false;
#endif

inline constexpr int kWidestRegisterBytes = 64;
inline constexpr int kRowsInRegisters = 3;  // More need more pointers than there are registers.

// An element's neighbours, each in the same lane of a vector of its own.
template <class T, int Rank>
struct Gathered {
  static constexpr Index kLayers = Rank == 3 ? 3 : 1;

  const T* centre = nullptr;
  Index lanes = 0;         // None if the neighbours are read from their rows.
  bool* varies = nullptr;  // Set if an offset is not a constant, which makes this slow.

  T at(Index k, Index x) const { return at(0, k, x); }
  T at(Index j, Index k, Index x) const {
    if (j < -1 || j > 1 || k < -1 || k > 1 || x < -1 || x > 1) [[unlikely]]
      refuse_reach();
    const Index which = (k * kLayers + j) * 3 + x;
    if (!__builtin_constant_p(which)) *varies = true;
    return centre[which * lanes];
  }
};

// Each vector is loaded once for all the rows.
// No place is loaded after a store to it, so a result may overwrite the element that is one before
// it on every axis but the last. Rows must fill a vector.
template <int Bytes, int Rank, class Body, class T>
class RegisterSweeper {
 public:
  RegisterSweeper(const Body& body, const SweepBox& box)
      : body_(body), box_(box), input_(*box.inputs), output_(*box.outputs) {
    copy_padding(body_, &body);
  }

  const Body& body() const { return body_; }

  // Returns whether that suited the body. If not, another way would be quicker.
  bool run(Upcoming& upcoming) {
    for (Index j = 0; j < (Rank == 3 ? box_.count[1] : 1); ++j) {
      Index k = 0;
      for (; k + kRowsInRegisters <= box_.count[2]; k += kRowsInRegisters) {
        upcoming.ask_with(kRowsInRegisters);
        sweep_rows<kRowsInRegisters>(j, k);
      }
      for (; k < box_.count[2]; ++k) sweep_rows<1>(j, k);
    }
    return !varies_;
  }

  // Whether the plugin has left the results unguarded, so that a NaN among them may be any.
  static bool leaves_any_nan() {
    bool verdict = false;
    if constexpr (kIsMarked) asm("# tarn: verdict" : "+r"(verdict));
    return verdict;
  }

 private:
  using Vector = typename VectorOf<T, Bytes>::Type;
  // NOLINTNEXTLINE(modernize-use-using): an alias would drop the attributes.
  typedef T Unaligned __attribute__((vector_size(Bytes), aligned(sizeof(T)), may_alias));
  static constexpr bool kShifts = Bytes == kWidestRegisterBytes;
  static constexpr int kLanes = Bytes / sizeof(T);
  static constexpr int kLayers = Gathered<T, Rank>::kLayers;

  // The plugin must see the whole sweep in one function: see compiler_plugin/gcc/sweep_marks.hpp.
#ifdef TARN_BOUNDED_INLINING
  static constexpr bool kIsMarked = false;
#else
  static constexpr bool kIsMarked = std::is_floating_point_v<T>;
#endif

  [[TARN_MIDDLE_TARGET]] static void mark_neighbour(const Vector& from, Vector& to) {
    Vector value = from;
    if constexpr (kIsMarked) asm("# tarn: neighbour" : "+v"(value));
    to = value;
  }
  [[TARN_MIDDLE_TARGET]] static void mark_result(const Vector& from, Vector& to) {
    Vector value = from;
    if constexpr (kIsMarked) asm("# tarn: result" : "+v"(value));
    to = value;
  }

  // A loop that is gone before the compiler decides what stays in registers.
  template <int kCount, class Function>
  static void each(Function function) {
    [&]<int... I>(std::integer_sequence<int, I...>) { (function(I), ...); }
    (std::make_integer_sequence<int, kCount>{});
  }

  // For a shuffle, g++ 12 takes an instruction that overwrites an operand, and runs out of
  // registers.
  template <int kBytes>
  [[TARN_WIDE_TARGET]] static void shift(const Vector& low, const Vector& high, Vector& to) {
    Vector result;  // Straight to memory, it would be computed even if nothing reads it.
    asm("valignd {%3, %1, %2, %0|%0, %2, %1, %3}"
        : "=v"(result)
        : "v"(low), "v"(high), "n"(kBytes / 4));
    to = result;
  }

  // Gathers every neighbour with `fetch(row, offset, vector)`. The compiler drops those that the
  // body doesn't use.
  template <int kRows, class Fetch>
  void compute(Index j, Index k, Index x, Fetch fetch, Vector* results) {
    constexpr int kNeighbours = 3 * kLayers * (kRows + 2);
    alignas(Bytes) T gathered[kNeighbours * kLanes];
    each<kNeighbours>(
        [&](int n) { fetch(n / 3, n % 3 - 1, *reinterpret_cast<Vector*>(gathered + n * kLanes)); });
    each<kRows>([&](int row) {
      const T* const centre = gathered + (3 * (kLayers * (row + 1) + kLayers / 2) + 1) * kLanes;
      alignas(Bytes) T result[kLanes];
#pragma GCC unroll 1
      for (Index lane = 0; lane < kLanes; ++lane) {
        Point4 unused{};
        store_results(body()(Neighbourhood<T, Rank>(box_, input_, {0, j, k + row, x + lane}, unused,
                                                    {centre + lane, kLanes, &varies_})),
                      std::index_sequence<0>{}, result[lane]);
      }
      mark_result(*reinterpret_cast<const Vector*>(result), results[row]);
    });
  }

  template <int kRows>
  void sweep_rows(Index j, Index k) {
    constexpr int kRead = kLayers * (kRows + 2);
    const T* from[kRead];
    T* to[kRows];
    each<kRead>([&](int n) {
      from[n] = reinterpret_cast<const T*>(input_.values) +
                input_.places[1][j + n % kLayers - kLayers / 2] +
                input_.places[2][k + n / kLayers - 1];
    });
    each<kRows>([&](int row) {
      to[row] =
          reinterpret_cast<T*>(output_.values) + output_.places[1][j] + output_.places[2][k + row];
    });
    const auto load = [&](int n, Index x, Vector& vector) {
      const Vector loaded = *reinterpret_cast<const Unaligned*>(from[n] + x);
      mark_neighbour(loaded, vector);
    };
    const auto put = [&](Index x, const Vector* results) {
      each<kRows>([&](int row) { *reinterpret_cast<Unaligned*>(to[row] + x) = results[row]; });
    };

    // The ends overlap the aligned vectors between them, so they are read first and written last.
    const Index last = box_.first + box_.count[3] - kLanes;
    alignas(Bytes) Vector ends[2][kRows];
#pragma GCC unroll 1
    for (int end = 0; end < 2; ++end) {
      const Index x = end == 0 ? box_.first : last;
      const auto fetch = [&](int n, int offset, Vector& vector) { load(n, x + offset, vector); };
      compute<kRows>(j, k, x, fetch, ends[end]);
    }

    // With AVX-512 neighbours along a row come from shifting. Otherwise they are loaded, and those
    // to the left of an element one turn early, if a result may overwrite them.
    Index x = (box_.first + kLanes) & -kLanes;
    alignas(Bytes) Vector before[kRead], here[kRead], after[kRead], results[kRows];
    each<kRead>(
        [&](int n) { load(n, x - (kShifts ? kLanes : 1), before[n]), load(n, x, here[n]); });
    const auto fetch = [&](int n, int offset, Vector& vector) {
      const bool is_in_own_layer = n % kLayers == kLayers / 2;
      if constexpr (kShifts) {
        if (offset < 0) return shift<Bytes - sizeof(T)>(before[n], here[n], vector);
        if (offset > 0) return shift<sizeof(T)>(here[n], after[n], vector);
        // A row that is not being swept is seldom shifted, and then needs no register.
        if (!is_in_own_layer || n < kLayers || n >= kRead - kLayers) return load(n, x, vector);
        vector = here[n];
      } else {
        if (offset >= 0 || (Rank == 3 && is_in_own_layer)) return load(n, x + offset, vector);
        vector = before[n];
      }
    };
#pragma GCC unroll 1
    for (; x < last; x += kLanes) {
      each<kRead>([&](int n) { load(n, x + kLanes - (kShifts ? 0 : 1), after[n]); });
      compute<kRows>(j, k, x, fetch, results);
      put(x, results);
      each<kRead>([&](int n) { before[n] = kShifts ? here[n] : after[n], here[n] = after[n]; });
    }
    put(box_.first, ends[0]);
    put(last, ends[1]);
  }

  Body body_;
  const SweepBox box_;
  const SweptRows input_;
  const SweptRows output_;
  bool varies_ = false;
};

}  // namespace tarn::detail
