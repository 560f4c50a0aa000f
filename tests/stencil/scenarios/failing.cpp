// A stencil that goes wrong says why, and writes nothing.
#include "../serial.hpp"

namespace tarn::scenario {
namespace {

using enum Edge;

constexpr auto kGrid = Domain{60, 70}.distributed(Distribution::block, {16, 16});

class FailingStencils : public ::testing::Test {
 protected:
  template <class Body, class... Inputs>
  void expect_failure(const std::string& cause, const Stencil<2>& shape, Body body,
                      const Inputs&... inputs) {
    const std::string where = "stencil at " __FILE__ ":" + std::to_string(__LINE__ + 1);
    const auto sweep = [&] { stencil(a.array, shape, body, inputs...); };
    EXPECT_THAT(error_from(sweep), AllOf(HasSubstr(where), HasSubstr(cause)));
    // A step goes on from the state before the stencil.
    step([&] {
      EXPECT_THAT(error_from(sweep), HasSubstr(cause));
      EXPECT_TRUE(a.agrees());
    });
    a.sweep(kShape, [](auto u) { return 0.5 * (u(0, 1) + u(-1, 0)); });
    EXPECT_TRUE(a.agrees());
  }

  const Stencil<2> kShape{1, {clamp, wrap}, 3};
  Twin<double, 2> a{"a", kGrid};
  Twin<double, 2> b{"b", kGrid};
};

TEST_F(FailingStencils, ReachBeyondTheRadius) {
  const std::string cause = "beyond the stencil's radius";
  expect_failure(cause, kShape, [](auto u) { return u(0, 2); });
  expect_failure(cause, kShape, [](auto u) { return u(-2, 0); });
  expect_failure(cause, {{1, 0}, {wrap, wrap}}, [](auto u) { return u(1, 1); });
  expect_failure(
      cause, kShape, [](auto, auto v) { return v(2, 0); }, b.array);
  const double rare = a.values[1234];
  expect_failure(cause, kShape, [=](auto u) { return u(u(0, 0) == rare ? 3 : 0, 0); });
  for (const Index far : {Index{100}, Index{-100'000}, Index{1} << 40}) {
    expect_failure(cause, kShape, [=](auto u) { return u(far, 0); });
    expect_failure(cause, kShape, [=](auto u) { return u(0, far); });
  }
}

TEST_F(FailingStencils, Throw) {
  expect_failure("bad cell", kShape, [](auto) -> double { throw std::runtime_error("bad cell"); });
}

TEST_F(FailingStencils, ThrowInALaterPass) {
  expect_failure("too hot", {1, {wrap, wrap}, 200}, [](auto u) {
    if (u(0, 0) > 150e6) throw std::runtime_error("too hot");
    return u(0, 1) + 1e6;
  });
}

TEST_F(FailingStencils, UseArrays) {
  const std::string cause = "can't use arrays";
  const auto other = b.array;
  expect_failure(cause, kShape, [=](auto) -> double { return other(0, 0); });
  expect_failure(cause, kShape, [=](auto u) { return other(0, 0) = u(0, 0); });
  expect_failure(cause, kShape, [=](auto u) { return other(0, 0) += 1, u(0, 0); });
  expect_failure(cause, kShape, [=](auto) { return on(other(0, 0), [] { return 1.0; }); });
  EXPECT_TRUE(b.agrees());
}

TEST_F(FailingStencils, HaveBadArguments) {
  const auto same = [](auto u) { return u(0, 0); };
  const auto second = [](auto, auto v) { return v(0, 0); };
  expect_failure("a radius must be", {-1, {wrap, wrap}}, same);
  expect_failure("a radius must be", {65, {wrap, wrap}}, same);
  expect_failure("can't be negative", {1, {wrap, wrap}, -1}, same);
  expect_failure("both swept and an input", kShape, second, a.array);
  expect_failure("does not have the extents", kShape, second, fresh<float>("c", Domain{60, 71}));
  expect_failure("cyclic distribution", kShape, second,
                 fresh<float>("c", Domain{60, 70}.distributed(Distribution::cyclic)));
}

TEST_F(FailingStencils, UseARemovedArrayOrRunInABody) {
  const auto second = [](auto, auto v) { return v(0, 0); };
  tarn::remove("b");
  EXPECT_THAT(error_from([&] { stencil(a.array, kShape, second, b.array); }), HasSubstr("removed"));
  const auto nested = [array = a.array](Index) {
    stencil(array, Stencil<2>(0, {}), [](auto) { return 0.0; });
  };
  EXPECT_THAT(error_from([&] { forall(Domain{1}, nested); }), HasSubstr("body"));
  EXPECT_TRUE(a.agrees());
}

}  // namespace
}  // namespace tarn::scenario
