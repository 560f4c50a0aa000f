// A *model* is a set of arrays that one caller alone changes, with the work that scientists do. The
// caller repeats each change serially on a *mirror* in its own memory. In the history a model is
// one cell, which holds a digest of all its elements.
#pragma once

#include <bit>
#include <span>
#include <string>
#include <vector>

#include "faults/caller/actor.hpp"

namespace tarn::faults {

inline constexpr Cell kFirstModel = 10000;

// An array of the mirror.
template <class T, int Rank>
struct Plain {
  Point<Rank> extents{};
  std::vector<T> values;

  template <class... Indices>
  T& operator()(Indices... index) {
    return values[place({index...})];
  }
  template <class... Indices>
  T operator()(Indices... index) const {
    return values[place({index...})];
  }

  Index place(const Point<Rank>& index) const {
    Index place = 0;
    for (int axis = 0; axis < Rank; ++axis) place = place * extents[axis] + index[axis];
    return place;
  }
};

// The extents are ragged, so that the last block along each axis is partial.
struct Shape {
  static constexpr Index kLevels = 8;
  static constexpr Index kWidth = 250;
  static constexpr Index kRowsPerScale = 125;

  Index rows = 0;

  Index points() const { return rows * kWidth; }
  Index lookups() const { return 3 * points(); }
  Index calls() const { return points() / 4; }
};

template <template <class, int> class Holder>
struct ModelOf {
  Shape shape;
  Holder<std::int64_t, 2> hits;
  Holder<std::int32_t, 2> marks;
  Holder<double, 2> heat;
  Holder<float, 2> rain;
  Holder<double, 2> means;
  Holder<double, 1> profile;
  Holder<double, 1> found;
  Holder<double, 1> called;
  Holder<double, 3> field;
};

using Model = ModelOf<Array>;
using Mirror = ModelOf<Plain>;

// Makes a model of zeros, whose layout the actor draws.
Model create_model(Actor& actor, std::uint32_t number, Index scale);
Model open_model(std::uint32_t number);
std::vector<std::uint32_t> list_models();

// Each of these two sees one snapshot.
Mirror get_mirror(const Model& model);
Value reduce_digest(const Model& model);

// It is 0 for a new model.
Value digest_of(const Mirror& mirror);
// Empty if they have the same bits.
std::string describe_difference(const Mirror& found, const Mirror& expected);

// One call of the library, and the serial code that says what it must do. Both give a digest of
// what the call returns, or 0. `salt` varies the work.
struct Stage {
  const char* name;
  Value (*run)(const Model& model, Value salt);
  Value (*expect)(Mirror& mirror, Value salt);
  bool reads_all_over = true;  // It reads the field at each of its salt's places.
  bool catches_error = false;  // At its loop's call, as a deferred step can't.
};

struct Place {
  Index level = 0;
  Index y = 0;
  Index x = 0;
};

// A salt's places are those for each `k` below shape.calls().
Place place_of(Shape shape, Value salt, Index k);

std::span<const Stage> dense_stages();
std::span<const Stage> line_stages();
std::span<const Stage> scattered_stages();
std::span<const Stage> stepping_stages();

constexpr Value hash(Value salt, Index k) { return scrambled(salt + scrambled(k)); }
constexpr Index pick(Value bits, Index limit) { return static_cast<Index>(bits % limit); }
constexpr Value bits_of(double value) { return std::bit_cast<Value>(value); }

// Exact sums that owe nothing to the library's. A *term* is a multiple of 2^-40 that a float can
// hold, and terms differ so widely in size that rounding in any order gives another sum.
class ExactSum {
 public:
  template <class T>
  T rounded() const {
    return static_cast<T>(units_) * T{0x1p-40};
  }
  void add(double term) { units_ += static_cast<Wide>(term * 0x1p40); }

  // `value` is less than 16 in size.
  static constexpr double term(double value, Value bits) {
    const auto digits = static_cast<double>(static_cast<std::int64_t>(value * 0x1p20));
    return digits * static_cast<double>(Index{1} << pick(bits, 60)) *
           (bits >> 63 != 0 && digits != 0 ? -0x1p-40 : 0x1p-40);
  }

 private:
  __extension__ using Wide = __int128;
  Wide units_ = 0;
};

}  // namespace tarn::faults
