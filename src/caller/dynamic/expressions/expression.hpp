// Arrays that are described by a formula over other arrays, and computed only when they are stored.
//
// Every value is held as a double, and then rounded or wrapped to its node's type. An integer that
// a double can't hold fails the loop.
#pragma once

#include <array>
#include <limits>
#include <map>
#include <memory>
#include <string_view>
#include <vector>

#include "caller/dynamic/array.hpp"

namespace tarn::dynamic {

// More than an array has, as a window or a list of quantiles adds one.
inline constexpr int kMaxAxes = 8;

// Gives the index along one axis of a view's input, from an index of the view.
struct AxisMap {
  Index offset = 0;
  Shape strides;  // One for each axis of the view.
  Shape table;    // Unless it is empty, the sum is a position in it, and the index is found there.
  // Unless the modulus is 0, the index is sum / divisor % modulus, as where axes are merged.
  Index divisor = 1;
  Index modulus = 0;

  bool is_linear() const { return table.empty() && modulus == 0; }
  Index index_at(Index sum) const {
    if (modulus != 0) return sum / divisor % modulus;
    return table.empty() ? sum : table[sum];
  }
};

enum class Fold : std::uint8_t {
  kSum,
  kProduct,
  kMean,
  kVariance,
  kMin,
  kMax,
  kArgMin,
  kArgMax,
  kQuantile
};

// How a quantile is chosen when it lies between two values. The names are NumPy's, whose median
// is the mean of the two.
enum class Between : std::uint8_t { kLinear, kLower, kHigher, kMidpoint, kNearest, kMedian };

// The order of a sum. All but the first are those of NumPy's einsum, which takes the terms in
// row-major order: one after another, or as the two halves of a vector, four vectors at a time.
enum class Adding : std::uint8_t { kAsSum, kInTurn, kPairedTerms, kPairedProducts };

struct Folding {
  Fold fold = Fold::kSum;
  bool skips_nan = false;
  double parameter = 0;  // A quantile, or what a variance takes off the count.
  Between between = Between::kLinear;
  bool is_before_numpy_2_3 = false;  // Whose order of adding to follow.
  Adding adding = Adding::kAsSum;
  // It is a part of a long sum. If finite terms come near to overflow, it gives kOverflowed.
  bool is_part = false;
};

inline constexpr double kOverflowed = std::numeric_limits<double>::max();

// Terms that NumPy would find side by side. It adds each piece of a row pairwise, and the pieces
// one after another. A row's last piece may be shorter.
struct Rows {
  Index terms = 1;
  Index piece = 1;
};

struct Node;
using Expression = std::shared_ptr<const Node>;

// Made only by the functions below, which throw unless their arguments fit together.
struct Node {
  enum class Kind : std::uint8_t {
    kArray,
    kValues,
    kView,
    kOperation,
    kJoin,
    kReduction,
    kSharing,
    // These have loops of their own.
    kScan,
    kCounts,
    kSort,
    kSortedPositions,
    kSelection
  };

  Kind kind = Kind::kValues;
  ElementType type = ElementType::float64;
  Shape extents;
  std::vector<Expression> inputs;

  Array array;
  std::vector<double> values;  // In row-major order, or one for all, or none for positions.
  std::vector<AxisMap> maps;   // One for each axis of the input.
  int operation = 0;
  int axis = 0;  // Of a scan, a sort or a join,
  Shape ends;    // and where each input of a join ends along it.
  // A reduction's input has its own axes, and then those that it reduces. A long sum or variance
  // has a second, which is its value by parts. The terms are read only where that is kOverflowed.
  Folding folding;
  Rows rows;
  Rows dense_rows;  // For a variance's squares.
  Shape strides;    // See memory_order.hpp.
  // It was given integers that a double can't hold. They may be passed over, but not used.
  bool has_rounded_integers = false;

  int rank() const { return static_cast<int>(extents.size()); }
  // How many values a reduction combines for each result.
  Index terms() const;
  bool has_own_loops() const { return kind >= Kind::kScan; }
  bool has_parts() const { return kind == Kind::kReduction && inputs.size() == 2; }
};

Expression expression_of(const Array& array);
Expression expression_of(ElementType type, Shape extents, std::vector<double> values);
Expression view(const Expression& input, Shape extents, std::vector<AxisMap> maps);
// The same values, which NumPy would hold with these strides.
Expression laid_out(const Expression& input, Shape strides);
// One of operation_names(), on inputs of equal extents.
Expression apply(std::string_view operation, ElementType type, std::vector<Expression> inputs);
Expression join(std::vector<Expression> inputs, int axis);
// The terms of a result are combined in row-major order of `axes`, but added or multiplied in
// NumPy's order.
Expression reduction(const Expression& input, const std::vector<int>& axes, const Folding& folding,
                     ElementType type);
// Running sums or products, made term after term. They are float64, or int64 for integers.
Expression scan(const Expression& input, int axis, Fold fold);
// As tarn::sort orders them, along an axis: the values, or the positions that they come from.
Expression sorted(const Expression& input, int axis, bool gives_positions);
// The row-major positions of the `count` values that are not 0.
Expression selection(const Expression& input, Index count);
// How many values there are of each integer below `bins`. The others must be NaN.
Expression counts(const Expression& input, Index bins);
// Each element's row-major position.
Expression positions(const Shape& extents);

// Has the values of `user`, whose operations find those of `part` without computing them again.
Expression sharing(const Expression& part, const Expression& user);

// The same node, over other inputs of the same extents.
Expression with_inputs(const Node& node, std::vector<Expression> inputs);

// The same formula, where the arrays in those slots give way to others of the same type and
// extents.
Expression with_arrays(const Expression& root, const std::map<detail::Slot, Array>& others);

// Axis `a` of the input is axis `axes[a]` of the result, or if that is -1 is read at index 0. The
// input is repeated along the result's other axes.
Expression arranged(const Expression& input, const Shape& extents, const std::vector<int>& axes);
// Adds or drops axes of extent 1.
Expression reshaped(const Expression& input, const Shape& extents);
Expression filled(const Shape& extents, double value);

// Throws if it may have a value that was rounded on its way in.
void require_exact(const Node& node);

// Each distinct node once, after its inputs.
std::vector<Expression> nodes_of(const Expression& root);

// Nodes that have equal keys have equal values.
std::string key_of(const Node& node);

// For the way to a worker.
std::vector<std::byte> pack_expression(const Expression& root);
Expression unpack_expression(const std::byte*& in);

}  // namespace tarn::dynamic
