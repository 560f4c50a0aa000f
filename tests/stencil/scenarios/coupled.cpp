// Stencils that sweep several arrays together, and that use their index.
#include "../serial.hpp"

namespace tarn::scenario {
namespace {

using enum Edge;

constexpr auto kCoupled = [](auto a, auto b, auto c, auto input) {
  const auto [y, x] = a.index();
  return std::tuple(0.5 * (b(1, -2) + a(0, 1)) + static_cast<double>(y) * c(-1, 0),
                    (a(-1, 2) - b(0, 0) + input(1, 1)) / 3, c(1, -1) + 3 * x + y);
};

class CoupledStencils : public ::testing::Test {
 protected:
  // Sweeps each by itself, from the values that all had before.
  void sweep_models(Stencil<2> shape) {
    const Point<2> extents = a->array.domain().extents();
    for (Index left = std::exchange(shape.sweeps, 1); left > 0; --left) {
      const auto next = [&]<std::size_t kPart>(auto values) {
        const auto part = [](auto, auto... all) { return std::get<kPart>(kCoupled(all...)); };
        sweep_serially<typename decltype(values)::value_type, 2>(
            values, extents, shape, part, a->values, b->values, c->values, input->values);
        return values;
      };
      std::tie(a->values, b->values, c->values) =
          std::tuple(next.operator()<0>(a->values), next.operator()<1>(b->values),
                     next.operator()<2>(c->values));
    }
  }

  void create(const Domain<2>& grid) {
    a.emplace("a", grid, 1);
    b.emplace("b", grid, 2);
    c.emplace("c", grid, 3);
    input.emplace("input", Domain<2>(grid.extents()), 4);
  }
  auto swept() const { return std::tuple(a->array, b->array, c->array); }
  void expect_agreement() const {
    EXPECT_TRUE(a->agrees());
    EXPECT_TRUE(b->agrees());
    EXPECT_TRUE(c->agrees());
  }

  std::optional<Twin<double, 2>> a;
  std::optional<Twin<float, 2>> b;
  std::optional<Twin<std::uint8_t, 2>> c;
  std::optional<Twin<float, 2>> input;
};

TEST_F(CoupledStencils, AgreeWithSerialSweeps) {
  for (const Domain<2>& grid :
       {Domain{2, 3}, Domain{70, 201}.distributed(Distribution::block, {16, 50})}) {
    create(grid);
    for (const auto& [rows, columns] : {std::pair(wrap, wrap), {fixed, reflect}, {clamp, fixed}}) {
      for (const Index sweeps : {2, 7}) {
        const Stencil<2> shape({1, 2}, {rows, columns}, sweeps);
        stencil(swept(), shape, kCoupled, input->array);
        sweep_models(shape);
        expect_agreement();
      }
    }
  }
}

Index calls = 0;

TEST_F(CoupledStencils, RunSeriallyIfTheyMust) {
  create(Domain{9, 14});
  const Stencil<2> shape({1, 2}, {fixed, wrap}, 2);
  stencil(
      swept(), shape, [](auto... all) { return ++calls, kCoupled(all...); }, input->array);
  sweep_models(shape);
  expect_agreement();
  EXPECT_EQ(calls, 2 * 7 * 14);
}

TEST_F(CoupledStencils, NeedDistinctArrays) {
  create(Domain{60, 70}.distributed(Distribution::block, {16, 16}));
  const auto error_with = [&](const Array<float, 2>& second) {
    const auto swap = [](auto u, auto v) { return std::pair(v(0, 0), u(0, 0)); };
    return error_from([&] { stencil(std::tuple(b->array, second), Stencil<2>(0, {}), swap); });
  };
  EXPECT_THAT(error_with(b->array), HasSubstr("swept twice"));
  expect_agreement();
}

TEST_F(CoupledStencils, MayHaveDifferentLayouts) {
  const auto u = fresh<int>("u", Domain{60, 70}.distributed(Distribution::block, {16, 16}));
  const auto v = fresh<int>("v", Domain{60, 70}.distributed(Distribution::block_cyclic, {9, 9}));
  forall(u.domain(), [=](Index y, Index x) {
    u(y, x) = static_cast<int>(x);
    v(y, x) = static_cast<int>(100 + y);
  });
  stencil(std::tuple(u, v), Stencil<2>(1, {wrap, wrap}, 3),
          [](auto one, auto other) { return std::pair(other(1, 0), one(0, 1)); });
  const auto is_wrong = [=](Index y, Index x) {
    return u(y, x) != 100 + (y + 2) % 60 || v(y, x) != (x + 2) % 70 ? 1 : 0;
  };
  EXPECT_EQ(reduce(u.domain(), sum, is_wrong), 0);
}

}  // namespace
}  // namespace tarn::scenario
