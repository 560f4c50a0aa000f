// Runs a drawn body on arrays and on plain vectors, and compares the two.
//
// A body's stages are not compiled, so that there can be very many bodies.
#pragma once

#include <algorithm>
#include <cstdio>
#include <map>
#include <random>
#include <tarn/tarn.hpp>

using tarn::Index;
using Word = std::uint64_t;

// What a body captures, apart from its arrays.
struct Numbers {
  Index n, m;        // The last two extents.
  Index a, b, d;     // The last is never 0.
  Word huge, other;  // Near a power of two, and never 0.
  int narrow;
  bool flag;
};

struct BadIndex {};

template <class T, int Rank>
class Plain {
 public:
  explicit Plain(const tarn::Array<T, Rank>& array)
      : extents_(array.domain().extents()), values_(array.get()) {}

  struct Element {
    operator T() const { return of.read(at); }
    void operator=(T value) const { of.own_[at] = {value, 0}; }
    void operator+=(T term) const { of.own_[at].sum += term; }

    Plain& of;
    Index at;
  };
  Element at(const tarn::Point<Rank>& index) {
    Index position = 0;
    for (int a = 0; a < Rank; ++a) {
      if (index[a] < 0 || index[a] >= extents_[a]) throw BadIndex();
      position = position * extents_[a] + index[a];
    }
    return {*this, position};
  }

  void end_iteration() {
    for (const auto& [at, change] : std::exchange(own_, {})) {
      if (change.assigned) loop_[at].assigned = change.assigned;
      loop_[at].sum += change.sum;
    }
  }
  void end_loop(bool has_failed) {
    own_.clear();
    for (const auto& [at, change] : std::exchange(loop_, {}))
      if (!has_failed) values_[at] = change.assigned.value_or(values_[at]) + change.sum;
  }
  const std::vector<T>& values() const { return values_; }

 private:
  // Floats are small whole numbers here, so their sums are exact.
  struct Change {
    std::optional<T> assigned;
    T sum = 0;
  };

  T read(Index at) const {
    const auto found = own_.find(at);
    if (found == own_.end()) return values_[at];
    return found->second.assigned.value_or(values_[at]) + found->second.sum;
  }

  tarn::Point<Rank> extents_;
  std::vector<T> values_;
  std::map<Index, Change> own_, loop_;
};

template <class T, int Rank>
struct PlainHandle {
  auto operator()(auto... index) const { return plain->at({static_cast<Index>(index)...}); }
  Plain<T, Rank>* plain;
};

// Some of them may be the same array.
template <template <class, int> class Handle, int Rank>
struct Given {
  Handle<Word, Rank> in, own, far;
  Handle<double, Rank> real;
  Handle<std::uint8_t, Rank> small;
  Numbers p;
};
template <class T, int Rank>
using Handle = tarn::Array<T, Rank>;

// A body, ready to be run in either way. Each gives the sum of its values.
template <int Rank>
struct Subject {
  Word (*on_arrays)(const Given<Handle, Rank>&, const tarn::Domain<Rank>&);
  Word (*plainly)(const Given<PlainHandle, Rank>&, const tarn::Point<Rank>&);
  bool (*is_pure)();
};

template <int Rank, class Body>
struct Lean {
  struct Closure {
    Word operator()(auto... index) const { return Body{}(given, index...); }
    Given<Handle, Rank> given;
  };
  using State = tarn::detail::Reduction<Rank, std::remove_const_t<decltype(tarn::sum)>,
                                        tarn::detail::Bound<Rank, Closure>>;
  static constexpr tarn::detail::Kernel kKernel{
      .load = tarn::detail::load<State>,
      .unload = tarn::detail::unload<State>,
      .run_row = tarn::detail::run_row<Rank, State, Word>,
      .run_dense_row = tarn::detail::dense::run_row<Rank, State, Word>,
      .flat = State::kFlat,
      .value_size = sizeof(Word),
      .fold = State::fold,
      .merge = State::merge};

  static constexpr Subject<Rank> kSubject{
      [](const Given<Handle, Rank>& given, const tarn::Domain<Rank>& domain) -> Word {
        return State::answer_in(
            tarn::detail::run_loop("reduce", {"rows", 0}, kKernel, domain.erased(),
                                   tarn::detail::packed(tarn::sum, Closure{given})));
      },
      [](const Given<PlainHandle, Rank>& given, const tarn::Point<Rank>& index) {
        return std::apply([&](auto... at) -> Word { return Body{}(given, at...); }, index);
      },
      [] {
        const State state{};
        const tarn::detail::flat::Windows windows{};
        return kKernel.flat->checked(&state, &windows, 0, 0, 0, 0, 0, 0) == 0;
      }};
};

// Each prints a line that ends in "right", or else says what was wrong.
template <int Rank>
void check(unsigned seed, const Subject<Rank>& subject, bool is_pure);

template <int Rank, class Body>
void check(unsigned seed, bool is_pure, Body /*body*/) {
  check<Rank>(seed, Lean<Rank, Body>::kSubject, is_pure);
}

void check_all();

// Unlike the standard ones, these are single operations by the time that the row is cut.
inline Index least(Index a, Index b) { return a < b ? a : b; }
inline Index most(Index a, Index b) { return a > b ? a : b; }

// For impure bodies.
inline Word counter = 0;
inline thread_local Word of_thread = 0;
inline Word* somewhere = &counter;
