// A user's compiled body, as the runtime sees it, and the runtime's entry points for loops.
#pragma once

#include <cstddef>
#include <cstdint>
#include <new>
#include <span>
#include <tuple>
#include <utility>
#include <vector>

#include "tarn/detail/answers.hpp"
#include "tarn/detail/context.hpp"
#include "tarn/detail/lent_arguments.hpp"
#include "tarn/detail/pack.hpp"
#include "tarn/element.hpp"

namespace tarn::detail {

struct SourceLine {
  const char* file = "";
  int line = 0;
};

// Evenly spaced indices along each axis.
struct Lattice {
  Point4 first{};
  Point4 count{1, 1, 1, 1};
  Point4 step{1, 1, 1, 1};

  Index size() const { return count[0] * count[1] * count[2] * count[3]; }
  // The index at a row-major position.
  Point4 at(Index position) const {
    Point4 index{};
    // As a loop, this has led g++ 12 to drop its caller's later stores to the same stack slot.
#pragma GCC unroll 4
    for (int axis = kMaxRank - 1; axis >= 0; --axis) {
      index[axis] = first[axis] + position % count[axis] * step[axis];
      position /= count[axis];
    }
    return index;
  }
};

// Some positions of a lattice: consecutive ones, or those of a list in any order.
struct Stretch {
  Lattice lattice;
  Index begin = 0;
  Index count = 0;
  const Index* listed = nullptr;

  Point4 at(Index k) const { return lattice.at(listed != nullptr ? listed[k] : begin + k); }
};

// Iterations along the last axis. Context::index holds the other axes.
struct Row {
  Index first = 0;
  Index count = 0;
  Index step = 1;
  std::byte* results = nullptr;
};

struct RecordList;
struct SweepBox;

// A call's other versions.
struct WindowCalls {
  void (*windowed)(const std::byte* packed) = nullptr;  // Given null, it calls examine_window().
  // These need vectors of 32 bytes. The last leaves the window unless the compiler has found that
  // the body does nothing but give a result, so that it will read just what it was traced to.
  void (*traced)(const std::byte* packed) = nullptr;
  void (*unchecked)(const std::byte* packed) = nullptr;
  void (*prove_pure)(const std::byte* packed) = nullptr;
};

// A kernel is a constant in the executable, so its address names it in every worker. `state` is
// what `load` made of the packed body and arguments.
struct Kernel {
  const void* (*load)(const std::byte* packed) = nullptr;
  void (*unload)(const void* state) = nullptr;
  void (*run_row)(const void* state, const Row& row) = nullptr;
  // If run_row keeps the body's values in `state`, this stores them as the row's results instead.
  void (*try_row)(const void* state, const Row& row) = nullptr;
  // May be null, and then no iteration is shipped.
  void (*run_records)(const void* state, RecordList& list) = nullptr;
  // As dense::run_row. May be null.
  void (*run_dense_row)(const void* state, Index count, void* results) = nullptr;
  // As dense::run_wide_row. May be null.
  void (*run_wide_row)(const void* state, Index count, void* results) = nullptr;
  const staged::Stages* stages = nullptr;  // May be null.
  const flat::Rows* flat = nullptr;        // May be null.
  // The state is kept in read-only memory, so a body that writes it through a cast fails.
  bool is_read_only = false;
  // Each iteration reads on and on, so few share the wait for a read.
  bool has_long_iterations = false;
  // A row's first iteration does the work of the rest, so none starts while one is suspended.
  bool works_by_rows = false;

  // For reductions. `fold` makes a partial result of a stretch's values, and `merge` appends one
  // partial result to another. Unless `ordered`, any order gives the same bits.
  std::size_t value_size = 0;
  bool ordered = false;
  void (*fold)(const void* state, const void* values, const Stretch& stretch,
               std::vector<std::byte>& partial) = nullptr;
  void (*merge)(const void* state, std::vector<std::byte>& partial,
                std::span<const std::byte> next) = nullptr;

  // Appends the bits of the answer in a whole loop's partial result, or in a call's. May be null.
  void (*add_answer)(const std::vector<std::byte>& result, std::vector<std::byte>& bits) = nullptr;
  bool answer_may_be_unset = false;  // In part.

  // For `on`. It ends by packing its result into result_space().
  void (*call)(const std::byte* packed) = nullptr;
  const WindowCalls* in_window = nullptr;  // May be null.

  // For stencils, by vector level.
  void (*const* sweep)(SweepBox& box) = nullptr;
  bool (*has_pure_sweep)(const SweepBox* never_used) = nullptr;  // May be null.
};

// Runs a loop, and returns a reduction's packed partial result: none for an empty domain.
std::vector<std::byte> run_loop(const char* verb, SourceLine source, const Kernel& kernel,
                                const AnyDomain& domain, std::vector<std::byte> packed);

// The element that an `on` call is about.
struct Anchor {
  template <class T, int Rank>
  // NOLINTNEXTLINE(google-explicit-constructor): the conversion is what notes the line.
  Anchor(Element<T, Rank>&& element, const char* file = __builtin_FILE(),
         int line = __builtin_LINE())
      : slot(element.slot()),
        index(element.index()),
        source{file, line},
        is_inside(element.is_inside()) {}

  Slot slot;
  Point4 index;
  SourceLine source;
  bool is_inside;
};

// `on` outside a body. Returns the packed result.
std::vector<std::byte> run_call(const Kernel& kernel, const Anchor& anchor,
                                std::vector<std::byte> packed);

// `on` inside a body. If place_call() returns space, the caller packs the call into it, and
// ship_call() returns the packed result. If it returns null, the caller runs the body and then
// calls end_call(), and, if the body threw, fail_call() from a handler.
std::byte* place_call(const Kernel& kernel, const Anchor& anchor, std::size_t packed_size);
const std::byte* ship_call();
void end_call();
void fail_call();
std::byte* result_space(std::size_t size);
void examine_window();

// A domain, and the line of the loop that runs over it.
template <int Rank>
struct LoopOver {
  // NOLINTNEXTLINE(google-explicit-constructor): the conversion is what notes the line.
  LoopOver(const Domain<Rank>& domain, const char* file = __builtin_FILE(),
           int line = __builtin_LINE())
      : domain(domain), source{file, line} {}

  Domain<Rank> domain;
  SourceLine source;
};

template <class T>
inline constexpr bool kIsElement = false;
template <class T, int Rank>
inline constexpr bool kIsElement<Element<T, Rank>> = true;

// Calls a body, and reads the element that it returns, if it returns one.
template <class Body, class... Arguments>
[[TARN_FLATTENED]] inline auto value_of(const Body& body, const Arguments&... arguments) {
  static_assert(std::is_invocable_v<const Body&, const Arguments&...>,
                "a loop's body takes one Index for each axis and then the arguments, and the body "
                "of tarn::on just the arguments, each by value or const reference. A body must not "
                "be mutable, since iterations share nothing but arrays");
  using Returned = decltype(body(arguments...));
  if constexpr (kIsElement<Returned>) {
    return static_cast<typename Returned::Value>(body(arguments...));
  } else {
    return body(arguments...);
  }
}

// A body with its arguments, ready to be called with an index.
template <int Rank, class Body, class... Arguments>
struct Bound {
  Body body;
  std::tuple<Arguments...> arguments;

  static Bound unpacked(const std::byte*& in) {
    return {unpack<Body>(in), unpack<std::tuple<Arguments...>>(in)};
  }

  [[TARN_FLATTENED]] auto operator()(const Point<Rank>& index) const {
    return call(index, std::make_index_sequence<Rank>{}, std::index_sequence_for<Arguments...>{});
  }

  template <std::size_t... Axis, std::size_t... Argument>
  [[TARN_FLATTENED]] auto call(const Point<Rank>& index, std::index_sequence<Axis...> /*axes*/,
                               std::index_sequence<Argument...> /*arguments*/) const {
    return value_of(body, index[Axis]..., lent_or<Argument>(std::get<Argument>(arguments))...);
  }
};

template <class State>
const void* load(const std::byte* packed) {
  return new State(State::unpacked(packed));
}

template <class State>
void unload(const void* state) {
  delete static_cast<const State*>(state);
}

// Stores each iteration's value as a `Result`, unless that is void. Inlining the body's helper
// functions lets the compiler hoist their address arithmetic.
template <int Rank, class State, class Result>
[[TARN_INLINES_ALL]] void run_row(const void* state, const Row& row) {
  const State& bound = *static_cast<const State*>(state);
  begin_version<Version::kGeneral>();
  Context& current = context;
  Point<Rank> index = narrow<Rank>(current.index);
  const Index step = row.step;
  const Index end = row.first + row.count * step;
  [[maybe_unused]] auto* result = reinterpret_cast<Result*>(row.results);
  for (index[Rank - 1] = row.first; index[Rank - 1] != end; index[Rank - 1] += step) {
    current.index[kMaxRank - 1] = index[Rank - 1];
    current.written = 0;
    current.log.own = 0;
    if constexpr (std::is_void_v<Result>) {
      bound(index);
    } else {
      new (result++) Result(bound(index));
    }
    if (current.needs_attention()) [[unlikely]]
      end_iteration();
  }
}

}  // namespace tarn::detail
