// The stages of a model that go through the field in order: fills, stencils, reductions and boxes.
#include "faults/caller/model.hpp"

namespace tarn::faults {
namespace {

using Field = Plain<double, 3>;

void each_index(const Box<3>& box, const auto& body) {
  const auto [levels, rows, columns] = box.extents;
  const auto [level, y, x] = box.first;
  for (Index k = 0; k < levels; ++k) {
    for (Index j = 0; j < rows; ++j) {
      for (Index i = 0; i < columns; ++i) body(level + k, y + j, x + i);
    }
  }
}

void each_index(const Field& field, const auto& body) {
  each_index(Box<3>{{}, field.extents}, body);
}

Value hash_at(Value salt, Index level, Index y, Index x) {
  return hash(salt, (y * Shape::kWidth + x) * Shape::kLevels + level);
}

// From 0 to 2. It is constant, smooth or noisy, as blocks of each kind are encoded differently.
double weather(Value salt, Index level, Index y, Index x) {
  constexpr std::array kNoise{0.0, 0.0, 0x1p-84, 0x1p-54};
  const Index kind = pick(hash(salt, y / 64), kNoise.size());
  const double slope = kind == 0 ? 0 : 0.001 * static_cast<double>(level + y % 500 + x);
  return 0.5 + slope + kNoise[kind] * static_cast<double>(hash_at(salt, level, y, x) >> 11);
}

Value fill(const Model& model, Value salt) {
  const auto field = model.field;
  forall(field.domain(),
         [=](Index level, Index y, Index x) { field(level, y, x) = weather(salt, level, y, x); });
  return 0;
}

Value expect_fill(Mirror& mirror, Value salt) {
  each_index(mirror.field,
             [&](auto... index) { mirror.field(index...) = weather(salt, index...); });
  return 0;
}

// Every block needs all of a distant one.
double flipped(const auto& field, Shape shape, Value salt, Index level, Index y, Index x) {
  const double far = field(Shape::kLevels - 1 - level, shape.rows - 1 - y,
                           (x + pick(salt, Shape::kWidth)) % Shape::kWidth);
  return 0.75 * far + 0.25 * double(field(level, y, x));
}

Value flip(const Model& model, Value salt) {
  forall(model.field.domain(),
         [salt, field = model.field, shape = model.shape](Index level, Index y, Index x) {
           field(level, y, x) = flipped(field, shape, salt, level, y, x);
         });
  return 0;
}

Value expect_flip(Mirror& mirror, Value salt) {
  const Field old = mirror.field;
  each_index(old, [&](auto... index) {
    mirror.field(index...) = flipped(old, mirror.shape, salt, index...);
  });
  return 0;
}

// Reads its neighbours only where there are any, and leaves some elements as they are.
void blur_one(const auto& old, auto& field, Shape shape, Index level, Index y, Index x) {
  const double here = old(level, y, x);
  const double left = x >= 2 ? old(level, y, x - 2) : here;
  const double right = x + 1 < Shape::kWidth ? old(level, y, x + 1) : here;
  const double below = old(level, (y + 1) % shape.rows, x);
  if (left <= below) field(level, y, x) = 0.25 * ((left + right) + (below + here));
}

Value blur(const Model& model, Value /*salt*/) {
  forall(model.field.domain(),
         [field = model.field, shape = model.shape](Index level, Index y, Index x) {
           blur_one(field, field, shape, level, y, x);
         });
  return 0;
}

Value expect_blur(Mirror& mirror, Value /*salt*/) {
  const Field old = mirror.field;
  each_index(old, [&](auto... index) { blur_one(old, mirror.field, mirror.shape, index...); });
  return 0;
}

Stencil<3> stencil_for(Value salt) {
  const auto edge = [&](Index axis) { return static_cast<Edge>(pick(hash(salt, axis), 4)); };
  return {1, {edge(1), edge(2), edge(3)}, 1 + pick(salt, 12)};
}

constexpr auto kDiffuse = [](auto u) {
  return 0.25 * u(0, 0, 0) + 0.125 * ((u(-1, 0, 0) + u(1, 0, 0)) + (u(0, -1, 0) + u(0, 1, 0)) +
                                      (u(0, 0, -1) + u(0, 1, 1)));
};

Index within(Index index, Index extent, Edge edge) {
  if (index >= 0 && index < extent) return index;
  if (edge == Edge::wrap) return (index + extent) % extent;
  if (edge == Edge::clamp) return index < 0 ? 0 : extent - 1;
  return index < 0 ? -index : 2 * (extent - 1) - index;
}

double diffused(const Field& old, const std::array<Edge, 3>& edges, const Point<3>& at) {
  for (int axis = 0; axis < 3; ++axis) {
    const bool at_end = at[axis] == 0 || at[axis] == old.extents[axis] - 1;
    if (at_end && edges[axis] == Edge::fixed) return old(at[0], at[1], at[2]);
  }
  return kDiffuse([&](Index level, Index y, Index x) {
    const auto moved = [&](int axis, Index by) {
      return within(at[axis] + by, old.extents[axis], edges[axis]);
    };
    return old(moved(0, level), moved(1, y), moved(2, x));
  });
}

Value sweep(const Model& model, Value salt) {
  stencil(model.field, stencil_for(salt), kDiffuse);
  return 0;
}

Value expect_sweep(Mirror& mirror, Value salt) {
  const Stencil<3> shape = stencil_for(salt);
  for (Index done = 0; done < shape.sweeps; ++done) {
    const Field old = mirror.field;
    each_index(old, [&](auto... index) {
      mirror.field(index...) = diffused(old, shape.edges, {index...});
    });
  }
  return 0;
}

double term_at(const auto& field, Value salt, Index level, Index y, Index x) {
  return ExactSum::term(field(level, y, x), hash_at(salt, level, y, x));
}

auto terms_of(const Model& model, Value salt) {
  return [salt, field = model.field](Index level, Index y, Index x) {
    return term_at(field, salt, level, y, x);
  };
}

// `result(level, y, x)` says which of `count` sums an element's term belongs to.
std::vector<double> expect_sums(const Field& field, Value salt, Index count, const auto& result) {
  std::vector<ExactSum> sums(count);
  each_index(field, [&](auto... at) { sums[result(at...)].add(term_at(field, salt, at...)); });
  std::vector<double> rounded(count);
  std::ranges::transform(sums, rounded.begin(), &ExactSum::rounded<double>);
  return rounded;
}

Value average_levels(const Model& model, Value salt) {
  reduce(model.field.domain(), along(model.means, 0), mean, terms_of(model, salt));
  return 0;
}

Value expect_average_levels(Mirror& mirror, Value salt) {
  mirror.means.values = expect_sums(mirror.field, salt, mirror.shape.points(),
                                    [](Index, Index y, Index x) { return y * Shape::kWidth + x; });
  for (double& total : mirror.means.values) total /= Shape::kLevels;
  return 0;
}

Value sum_rows(const Model& model, Value salt) {
  reduce(model.field.domain(), along(model.profile, 0, 2), sum, terms_of(model, salt));
  return 0;
}

Value expect_sum_rows(Mirror& mirror, Value salt) {
  mirror.profile.values =
      expect_sums(mirror.field, salt, mirror.shape.rows, [](Index, Index y, Index) { return y; });
  return 0;
}

Value summary_of(double total, double low, double high) {
  return hash(bits_of(total), 1) + hash(bits_of(low), 2) + hash(bits_of(high), 3);
}

Value summarise(const Model& model, Value salt) {
  return std::apply(summary_of,
                    reduce(model.field.domain(), std::tuple(sum, min, max), terms_of(model, salt)));
}

Value expect_summarise(Mirror& mirror, Value salt) {
  const Field& field = mirror.field;
  double low = term_at(field, salt, 0, 0, 0);
  double high = low;
  each_index(field, [&](auto... index) {
    low = std::min(low, term_at(field, salt, index...));
    high = std::max(high, term_at(field, salt, index...));
  });
  return summary_of(expect_sums(field, salt, 1, [](auto...) { return 0; })[0], low, high);
}

// From a few elements to most of the field.
Box<3> box_for(Shape shape, Value salt) {
  const Point<3> extents{Shape::kLevels, shape.rows, Shape::kWidth};
  Box<3> box;
  for (int axis = 0; axis < 3; ++axis) {
    box.extents[axis] = 1 + pick(hash(salt, axis), salt % 4 == 0 ? 5 : extents[axis]);
    box.first[axis] = pick(hash(salt, axis + 3), extents[axis] - box.extents[axis] + 1);
  }
  return box;
}

Value put_box(const Model& model, Value salt) {
  const Box<3> box = box_for(model.shape, salt);
  std::vector<double> values;
  each_index(box, [&](auto... index) { values.push_back(weather(salt, index...)); });
  model.field.put(box, values);
  return 0;
}

Value expect_put_box(Mirror& mirror, Value salt) {
  each_index(box_for(mirror.shape, salt),
             [&](auto... index) { mirror.field(index...) = weather(salt, index...); });
  return 0;
}

Value get_box(const Model& model, Value salt) {
  Value digest = 0;
  for (const double value : model.field.get(box_for(model.shape, salt))) {
    digest = scrambled(digest + bits_of(value));
  }
  return digest;
}

Value expect_get_box(Mirror& mirror, Value salt) {
  Value digest = 0;
  each_index(box_for(mirror.shape, salt),
             [&](auto... index) { digest = scrambled(digest + bits_of(mirror.field(index...))); });
  return digest;
}

constexpr std::array kStages{Stage{"fill", fill, expect_fill, false},
                             Stage{"flip", flip, expect_flip},
                             Stage{"blur", blur, expect_blur},
                             Stage{"stencil", sweep, expect_sweep},
                             Stage{"stencil", sweep, expect_sweep},
                             Stage{"along", average_levels, expect_average_levels},
                             Stage{"along", sum_rows, expect_sum_rows},
                             Stage{"exact sum", summarise, expect_summarise},
                             Stage{"put", put_box, expect_put_box, false},
                             Stage{"get", get_box, expect_get_box, false}};

}  // namespace

std::span<const Stage> dense_stages() { return kStages; }

}  // namespace tarn::faults
