// Stencils of many shapes beside plain sweeps by hand, and one as a general forall.
#include "cases.hpp"

namespace kernels {
namespace {

using tarn::Edge;
using tarn::Point;

constexpr Index kSweeps = 10;

template <class T, class... Indices>
T initial(Indices... index) {
  Index sum = 0;
  ((sum = sum * 31 + index * 17), ...);
  return static_cast<T>(sum & 127) / 7;
}

template <int Rank>
Point<Rank> index_at(Index position, const Point<Rank>& extents) {
  Point<Rank> index{};
  for (int a = Rank - 1; a >= 0; position /= extents[a--]) index[a] = position % extents[a];
  return index;
}

template <class T, int Rank>
struct Near {
  const T* centre;
  Point<Rank> extents;

  template <class... Offsets>
  T operator()(Offsets... offsets) const {
    Index place = 0;
    int a = 0;
    ((place = place * extents[a++] + offsets), ...);
    return centre[place];
  }
};

template <int Rank>
bool is_within(const Point<Rank>& index, const Point<Rank>& extents, Index before, Index after) {
  for (int a = 0; a < Rank; ++a)
    if (index[a] < before || index[a] >= extents[a] - after) return false;
  return true;
}

// One sweep with fixed edges and no halos.
template <class T, int Rank, class Body, class... Inputs>
void sweep(const Point<Rank> extents, Index radius, Body body, const T* from, T* __restrict to,
           const Inputs*... inputs) {
  const Index length = extents.back();
  Point<Rank> index{};
  index.back() = radius;
  for (Index row = 0; row < Domain<Rank>(extents).size(); row += length) {
    if (is_within<Rank>(index, extents, radius, radius)) {
#ifndef __clang__
#pragma GCC ivdep
#endif
      for (Index at = row + radius; at < row + length - radius; ++at)
        to[at] =
            body(Near<T, Rank>{from + at, extents}, Near<Inputs, Rank>{inputs + at, extents}...);
    }
    for (int a = Rank - 2; a >= 0 && ++index[a] == extents[a]; --a) index[a] = 0;
  }
}

// By hand, each core sweeps a corner of a sixteenth of the size. That is also the check, as far as
// the corner's edges have not reached.
template <class T, int Rank, bool kHasInputs = false, class Body>
Figure measure(const Domain<Rank>& grid, Index radius, Body body) {
  Point<Rank> corner = grid.extents();
  corner[Rank - 1] /= 4;
  corner[Rank - 2] /= 4;
  const Index count = Domain<Rank>(corner).size();
  const auto value = [&](int, Index position) {
    return std::apply([](auto... i) { return initial<T>(i...); }, index_at<Rank>(position, corner));
  };
  const auto start = shares_of<T>(count, value);
  const auto floats = shares_of<float>(kHasInputs ? count : 0, value);
  auto now = start, next = start;
  const auto sweep_corner = [&](int k) {
    for (Index turn = 0; turn < kSweeps; ++turn, now[k].swap(next[k])) {
      if constexpr (kHasInputs) {
        sweep<T, Rank>(corner, radius, body, now[k].data(), next[k].data(), start[k].data(),
                       floats[k].data());
      } else {
        sweep<T, Rank>(corner, radius, body, now[k].data(), next[k].data());
      }
    }
  };
  Point<Rank> swept = corner;
  for (Index& extent : swept) extent -= 2 * radius;
  Figure figure{.limit =
                    rate(Domain<Rank>(swept).size() * kSweeps * nodes(), by_hand(sweep_corner))};
  now[0] = start[0];
  sweep_corner(0);

  const auto u = fresh<T>("u", grid), v = fresh<T>("v", grid);
  const auto w = fresh<float>("w", grid);
  tarn::Stencil<Rank> shape(radius, {}, kSweeps);
  shape.edges.fill(Edge::fixed);
  const auto sweep_all = [&] {
    if constexpr (kHasInputs) {
      tarn::stencil(u, shape, body, v, w);
    } else {
      tarn::stencil(u, shape, body);
    }
  };
  unsaved([&] {
    tarn::forall(grid, [=](auto... i) {
      u(i...) = initial<T>(i...);
      if constexpr (kHasInputs) w(i...) = static_cast<float>(v(i...) = initial<T>(i...));
    });
    sweep_all();
    const std::vector<T> got = u.get({{}, corner});
    for (Index k = 0; k < count; ++k)
      require(got[k] == now[0][k] ||
                  !is_within<Rank>(index_at<Rank>(k, corner), corner, 0, kSweeps * radius),
              "element");
    figure.tarn = rate(grid.size() * kSweeps, best_seconds_for(sweep_all));
  });
  return figure;
}

Domain<2> sheet(Size size) { return size == Size::kSmall ? Domain{901, 1303} : Domain{8191, 8209}; }
Domain<3> cube(Size size) {
  return size == Size::kSmall ? Domain{47, 181, 183} : Domain{63, 1021, 1031};
}

Figure floats(Size size) {
  return measure<float>(cube(size), 1, [](auto u) {
    return 0.4F * u(0, 0, 0) +
           0.1F * (u(0, 0, -1) + u(0, 0, 1) + u(0, -1, 0) + u(0, 1, 0) + u(-1, 0, 0) + u(1, 0, 0));
  });
}

Figure radius_two(Size size) {
  return measure<double>(sheet(size), 2, [](auto u) {
    const auto ring = [&](int r) { return (u(0, -r) + u(0, r)) + (u(-r, 0) + u(r, 0)); };
    return 0.4 * u(0, 0) + 0.1 * ring(1) + 0.05 * ring(2);
  });
}

Figure radius_four(Size size) {
  return measure<double>(cube(size), 4, [](auto u) {
    const auto ring = [&](int r) {
      return (u(0, 0, -r) + u(0, 0, r)) + (u(0, -r, 0) + u(0, r, 0)) + (u(-r, 0, 0) + u(r, 0, 0));
    };
    return 0.4 * u(0, 0, 0) + 0.04 * ring(1) + 0.03 * ring(2) + 0.02 * ring(3) + 0.01 * ring(4);
  });
}

Figure diagonals(Size size) {
  return measure<double>(sheet(size), 1, [](auto u) {
    const auto row = [&](int y) { return u(y, -1) + 2 * u(y, 0) + u(y, 1); };
    return (row(-1) + 2 * row(0) + row(1)) / 16;
  });
}

Figure several_arrays(Size size) {
  return measure<double, 2, true>(sheet(size), 1, [](auto u, auto v, auto w) {
    return u(0, 0) + 0.001 * (v(0, 0) * (u(0, 1) - u(0, -1)) + w(0, 0) * (u(1, 0) - u(-1, 0)));
  });
}

Figure rank_four(Size size) {
  const auto grid = size == Size::kSmall ? Domain{13, 15, 67, 101} : Domain{23, 31, 257, 361};
  return measure<double>(grid, 1, [](auto u) {
    return 0.2 * u(0, 0, 0, 0) +
           0.1 * ((u(0, 0, 0, -1) + u(0, 0, 0, 1)) + (u(0, 0, -1, 0) + u(0, 0, 1, 0)) +
                  (u(0, -1, 0, 0) + u(0, 1, 0, 0)) + (u(-1, 0, 0, 0) + u(1, 0, 0, 0)));
  });
}

// The first program's loop, or one that needs no division as its rows don't wrap. Its limit is the
// stencil form.
template <bool kWraps>
Figure general_forall(Size size) {
  const Domain<2> grid = sheet(size);
  const Index rows = grid.extent(0), cols = grid.extent(1);
  const auto heat = fresh<double>("u", grid), twin = fresh<double>("v", grid);
  const auto as_forall = [&] {
    for (Index turn = 0; turn < kSweeps; ++turn)
      tarn::forall(grid, [=](Index y, Index x) {
        if (y == 0 || y == rows - 1 || (!kWraps && (x == 0 || x == cols - 1))) return;
        const double north = heat(y - 1, x), south = heat(y + 1, x);
        const double west = heat(y, kWraps ? (x + cols - 1) % cols : x - 1);
        const double east = heat(y, kWraps ? (x + 1) % cols : x + 1);
        heat(y, x) = 0.25 * ((north + south) + (west + east));
      });
  };
  const auto as_stencil = [&] {
    tarn::stencil(twin,
                  tarn::Stencil<2>(1, {Edge::fixed, kWraps ? Edge::wrap : Edge::fixed}, kSweeps),
                  [](auto u) { return 0.25 * ((u(-1, 0) + u(1, 0)) + (u(0, -1) + u(0, 1))); });
  };
  Figure figure;
  unsaved([&] {
    tarn::forall(grid, [=](Index y, Index x) { heat(y, x) = twin(y, x) = initial<double>(y, x); });
    as_forall();
    as_stencil();
    const auto differs = [=](Index y, Index x) -> int { return +heat(y, x) != +twin(y, x); };
    require(tarn::reduce(grid, tarn::max, differs) == 0, "element");
    figure = {rate(grid.size() * kSweeps, best_seconds_for(as_forall)),
              rate(grid.size() * kSweeps, best_seconds_for(as_stencil))};
  });
  return figure;
}

}  // namespace

std::vector<Case> stencil_cases() {
  return {{"forall", "M/s", "3x", general_forall<true>},
          {"forall-fixed", "M/s", "3x", general_forall<false>},
          {"float32", "M/s", "1.5x", floats},
          {"radius2", "M/s", "1.5x", radius_two},
          {"radius4", "M/s", "1.5x", radius_four},
          {"diagonals", "M/s", "1.5x", diagonals},
          {"arrays", "M/s", "1.5x", several_arrays},
          {"rank4", "M/s", "1.5x", rank_four}};
}

}  // namespace kernels
