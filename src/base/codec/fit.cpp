#include "base/codec/fit.hpp"

#include <algorithm>
#include <cmath>

#include "base/codec/fit_kernels.hpp"

namespace tarn::codec {
namespace {

// The sample is a box from the middle of the block.
constexpr std::size_t kMaxBoxValues = 16384;
constexpr std::size_t kMaxEquations = 384;
// The best predictor for one axis depends on the others, since each amplifies rounding noise. So
// the first round is held to a middling order, which keeps the first axis from taking all, and if
// that order is nearly reached, every axis is fitted again.
constexpr int kFirstRoundOrder = 7;
constexpr int kOrderWorthAnotherRound = 6;
constexpr int kSecondRoundOrder = 12;
// What a further order must save, in bits a value, to be worth its time.
constexpr double kLeastGain = 0.04;
constexpr int kFractionBits = 20;

// The least-squares predictors of every order along one axis.
struct Solution {
  int top_order = 0;
  std::array<double, kMaxOrder + 1> bits{};  // The logarithm of the residuals' size.
  std::array<std::array<double, kMaxOrder>, kMaxOrder + 1> weights{};
};

double bits_of(double mean_square) { return 0.5 * std::log2(mean_square + 0.1); }

// `products` is of the differences, the predicted one first. One Cholesky factorisation serves all
// orders, since each only adds a column.
void solve(const double* products, int count, double equations, Solution& solution) {
  const double scale = 1 << kFractionBits;
  const auto product = [&](int a, int b) { return products[a * count + b] / equations; };
  std::array<std::array<double, kMaxOrder>, kMaxOrder> factor{};
  std::array<double, kMaxOrder> explained{};
  double unexplained = product(0, 0);
  solution.top_order = 1;
  solution.bits[1] = bits_of(unexplained);
  for (int k = 1; k < count; ++k) {
    double pivot = product(k, k);
    explained[k] = product(k, 0);
    for (int j = 1; j < k; ++j) {
      double sum = product(k, j);
      for (int i = 1; i < j; ++i) sum -= factor[k][i] * factor[j][i];
      factor[k][j] = sum / factor[j][j];
      pivot -= factor[k][j] * factor[k][j];
      explained[k] -= factor[k][j] * explained[j];
    }
    if (!(pivot > 1e-14 * product(k, k))) return;
    factor[k][k] = std::sqrt(pivot);
    explained[k] /= factor[k][k];
    unexplained -= explained[k] * explained[k];

    auto& weights = solution.weights[k + 1];
    for (int j = k; j >= 1; --j) {
      double sum = explained[j];
      for (int i = j + 1; i <= k; ++i) sum -= factor[i][j] * weights[i - 1];
      weights[j - 1] = sum / factor[j][j];
    }
    for (int j = 0; j < k; ++j)
      weights[j] = std::rint(std::clamp(weights[j] * scale, -2e9, 2e9)) / scale;
    const double rounding = k * product(0, 0) / (12 * scale * scale);
    solution.top_order = k + 1;
    // Weights fit the sample better than they will fit the rest.
    solution.bits[k + 1] =
        bits_of(std::max(unexplained, 0.0) * (equations + k) / (equations - k) + rounding);
  }
}

Extents box_within(const Extents& extents) {
  const std::size_t limit =
      std::min(kMaxBoxValues, std::max<std::size_t>(count_of(extents) / 4, 2048));
  Extents box = extents;
  while (count_of(box) > limit) {
    std::uint32_t& longest = *std::ranges::max_element(box);
    longest -= (longest + 15) / 16;
  }
  // Whole vectors in a row keep the loads aligned.
  if (box.back() < extents.back() && box.back() > 16) box.back() -= box.back() % 8;
  return box;
}

// Calls `visit(index)` for the start of each row of `box`, placed at `corner` within `extents`.
template <class Visit>
void for_each_row(const Extents& box, const Extents& corner, const Extents& extents, Visit visit) {
  for (std::size_t i = corner[0]; i < corner[0] + box[0]; ++i) {
    for (std::size_t j = corner[1]; j < corner[1] + box[1]; ++j) {
      for (std::size_t k = corner[2]; k < corner[2] + box[2]; ++k) {
        visit(((i * extents[1] + j) * extents[2] + k) * extents[3] + corner[3]);
      }
    }
  }
}

class Fitter {
 public:
  Fitter(const Word* values, const Extents& extents, Word centre, Workspace& workspace)
      : block_values_(count_of(extents)), box_(box_within(extents)), size_(count_of(box_)) {
    for (double*& copy : copies_) {
      copy = workspace.take<double>(size_);
      std::fill_n(copy + size_, Workspace::kSlackWords, 0);
    }
    rows_ = workspace.take<double>(kMaxOrder * kMaxEquations);
    Extents corner{};
    for (int axis = 0; axis < kMaxRank; ++axis) corner[axis] = (extents[axis] - box_[axis]) / 2;
    double* next = copies_[0];
    for_each_row(box_, corner, extents, [&](std::size_t row) {
      next = std::transform(values + row, values + row + box_[3], next, [&](Word value) {
        return static_cast<double>(as_signed(value - centre));
      });
    });
  }

  Predictors fit() {
    fit_each_axis(kFirstRoundOrder);
    if (std::ranges::max(orders_) >= kOrderWorthAnotherRound) fit_each_axis(kSecondRoundOrder);
    Predictors predictors;
    for (int axis = 0; axis < kMaxRank; ++axis) predictors[axis] = predictor_for(axis);
    return predictors;
  }

 private:
  void fit_each_axis(int limit) {
    for (int axis = kMaxRank - 1; axis >= 0; --axis) {
      if (box_[axis] > 1) fit_axis(axis, limit);
    }
  }

  // The box after the other axes' predictors, valid from `orders_` on along each of them.
  const double* residuals_but_for(int skipped) {
    const double* in = copies_[0];
    std::size_t begin = 0;
    for (int axis = 0; axis < kMaxRank; ++axis) {
      const int order = orders_[axis];
      if (axis == skipped || order == 0) continue;
      std::array<double, kMaxOrder + 1> taps{1, -1};
      for (int back = 1; back < order; ++back) {
        taps[back] -= solutions_[axis].weights[order][back - 1];
        taps[back + 1] += solutions_[axis].weights[order][back - 1];
      }
      double* out = in == copies_[1] ? copies_[2] : copies_[1];
      begin += order * stride_of(box_, axis);
      convolve(in, std::span(taps).first(order + 1), stride_of(box_, axis), begin, size_, out);
      in = out;
    }
    return in;
  }

  // Places in the box where every predictor has all that it needs.
  std::vector<std::uint32_t> choose_places(int axis, int top_order) const {
    Extents corner{};
    Extents valid{};
    for (int other = 0; other < kMaxRank; ++other) {
      corner[other] = other == axis ? top_order : orders_[other];
      valid[other] = box_[other] - corner[other];
    }
    std::vector<std::uint32_t> rows;
    for_each_row(valid, corner, box_, [&](std::size_t row) { rows.push_back(row); });
    const auto all = static_cast<std::uint32_t>(count_of(valid));
    std::vector<std::uint32_t> places(std::min<std::size_t>(all, kMaxEquations));
    for (std::uint32_t i = 0; i < places.size(); ++i) {
      const auto at = static_cast<std::uint32_t>(places.size() == all ? i : sample_index(i, all));
      places[i] = rows[at / valid[3]] + at % valid[3];
    }
    return places;
  }

  void fit_axis(int axis, int limit) {
    const double* values = residuals_but_for(axis);
    const std::size_t stride = stride_of(box_, axis);
    int top_order = std::min<int>(limit, box_[axis] / 2);
    const std::vector<std::uint32_t> places = choose_places(axis, top_order);
    top_order = std::min<int>(top_order, places.size() / 8 + 1);

    const std::size_t length = (places.size() + 31) / 32 * 32;
    for (int back = 0; back < top_order; ++back) {
      double* row = rows_ + back * length;
      for (const std::uint32_t place : places) {
        *row++ = values[place - back * stride] - values[place - (back + 1) * stride];
      }
      std::fill_n(row, length - places.size(), 0);
    }
    std::array<double, kMaxOrder * kMaxOrder> products;
    dot_products(rows_, top_order, length, products.data());

    double squares = 0;
    double largest = 0;
    for (const std::uint32_t place : places) {
      squares += values[place] * values[place];
      largest = std::max(largest, std::abs(copies_[0][place] - copies_[0][place - stride]));
    }
    if (largest >= kLargestDifference) top_order = 1;
    const auto equations = static_cast<double>(places.size());
    solutions_[axis].bits[0] = bits_of(squares / equations);
    solve(products.data(), top_order, equations, solutions_[axis]);
    orders_[axis] = best_order(solutions_[axis]);
  }

  int best_order(const Solution& solution) const {
    const auto cost = [&](int order) {
      const auto header_bits = static_cast<double>(32 * Predictor::weights_below(order + 1));
      return solution.bits[order] + kLeastGain * order + header_bits / block_values_;
    };
    int best = 0;
    for (int order = 1; order <= solution.top_order; ++order) {
      if (cost(order) < cost(best)) best = order;
    }
    return best;
  }

  Predictor predictor_for(int axis) const {
    const Solution& solution = solutions_[axis];
    Predictor predictor{static_cast<std::uint8_t>(orders_[axis]), kFractionBits};
    const double scale = std::ldexp(1.0, predictor.fraction_bits);
    for (int order = 1; order <= predictor.order; ++order) {
      for (int i = 0; i < order - 1; ++i) {
        predictor.weights.push_back(static_cast<std::int32_t>(solution.weights[order][i] * scale));
      }
      const double excess = 2 * (solution.bits[order - 1] - solution.bits[predictor.order]);
      predictor.excess.push_back(static_cast<std::uint8_t>(std::clamp(excess, 0.0, 255.0)));
    }
    return predictor;
  }

  double block_values_;
  Extents box_;
  std::size_t size_;
  std::array<double*, 3> copies_{};  // The box, and two for its residuals.
  double* rows_;
  std::array<Solution, kMaxRank> solutions_{};
  std::array<int, kMaxRank> orders_{};
};

}  // namespace

Predictors fit_predictors(const Word* values, const Extents& extents, Word centre,
                          Workspace& workspace) {
  return Fitter(values, extents, centre, workspace).fit();
}

}  // namespace tarn::codec
