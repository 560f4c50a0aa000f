// Which NaNs a stencil stores.
#include "../serial.hpp"

namespace tarn::scenario {
namespace {

template <class T, class Body>
void expect_one_nan_within_edges(Index rows, Index columns, Body body, bool is_copy = false) {
  constexpr T kUsual = std::numeric_limits<T>::quiet_NaN();
  const auto a = fresh<T>("a", Domain{rows, columns});
  std::vector<T> values(rows * columns, -kUsual);
  a.put(values);
  stencil(a, Stencil<2>(1, {Edge::fixed, Edge::fixed}, 2), body);
  for (Index y = 1; y < rows - 1; ++y)
    std::fill_n(&values[y * columns + 1], columns - 2, is_copy ? -kUsual : kUsual);
  EXPECT_EQ(std::memcmp(a.get().data(), values.data(), values.size() * sizeof(T)), 0);
}

TEST(Numbers, AreOneNanWhereAStencilComputesThem) {
  const auto twice = [](auto u) { return u(0, 1) * 2; };
  expect_one_nan_within_edges<float>(30, 77, twice);
  expect_one_nan_within_edges<double>(30, 77, twice);
  expect_one_nan_within_edges<double>(2048, 2048, twice);
  const auto serial_twice = [](auto u) {
    thread_local volatile int calls = 0;
    calls = calls + 1;
    return u(0, 1) * 2;
  };
  expect_one_nan_within_edges<float>(30, 77, serial_twice);
  expect_one_nan_within_edges<double>(30, 77, serial_twice);
}

TEST(Numbers, KeepTheirNansWhereAStencilCopiesThem) {
  const auto copy = [](auto u) { return u(0, 1); };
  expect_one_nan_within_edges<float>(30, 77, copy, /*is_copy=*/true);
  expect_one_nan_within_edges<double>(30, 77, copy, /*is_copy=*/true);
  expect_one_nan_within_edges<double>(2048, 2048, copy, /*is_copy=*/true);
  const auto serial_copy = [](auto u) {
    thread_local volatile int calls = 0;
    calls = calls + 1;
    return u(0, 1);
  };
  expect_one_nan_within_edges<float>(30, 77, serial_copy, /*is_copy=*/true);
  expect_one_nan_within_edges<double>(30, 77, serial_copy, /*is_copy=*/true);
}

}  // namespace
}  // namespace tarn::scenario
