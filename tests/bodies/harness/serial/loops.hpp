// Loops as the manual defines them, one iteration after another.
#pragma once

#include <span>

#include "arrays.hpp"

namespace serial {

// An error's lines are what Tarn's message must contain.
template <int Rank, class Body, class... Arguments>
void forall(const Domain<Rank>& domain, const Body& body, const Arguments&... arguments) {
  const auto end = [](bool keep) {
    AnyStore::in_loop = false;
    for (const auto& store : AnyStore::all) store->end_loop(keep);
  };
  AnyStore::in_loop = true;
  for (Index position = 0; position < domain.size(); ++position) {
    const Point<Rank> index = domain.index_at(position);
    try {
      std::apply([&](auto... each) { body(each..., arguments...); }, index);
    } catch (const std::exception& error) {
      end(false);
      std::string place;
      for (const Index each : index) place += (place.empty() ? "(" : ", ") + std::to_string(each);
      throw std::runtime_error("at index " + place + "), \n" + error.what());
    }
    for (const auto& store : AnyStore::all) store->end_iteration();
  }
  end(true);
}

inline int axis(int number) { return number; }
auto inout(const auto& array) { return array; }

template <class T, int Rank, class Body>
void for_lines(int axis, const Array<T, Rank>& array, const Body& body) {
  const Point<Rank>& extents = array.domain.extents;
  Domain<Rank - 1> others;
  for (int a = 0; a < Rank - 1; ++a) others.extents[a] = extents[a < axis ? a : a + 1];
  forall(others, [&](auto... given) {
    const auto position_of = [&](Index along) {
      Point<Rank> index{given..., along};
      std::rotate(index.begin() + axis, index.end() - 1, index.end());
      return array.domain.position_of(index);
    };
    std::vector<T> line(extents[axis]);
    for (Index k = 0; k < extents[axis]; ++k) line[k] = array.store->read(position_of(k));
    body(given..., std::span(line));
    for (Index k = 0; k < extents[axis]; ++k) array.store->assign(position_of(k), line[k]);
  });
}

auto on(auto /*element*/, const auto& body, const auto&... arguments) { return body(arguments...); }
auto lanes(const auto& function, const auto&... arguments) { return function(arguments...); }
template <class T>
T where(bool condition, T a, T b) {
  return condition ? a : b;
}

void step(const auto& closure) {
  std::vector<std::function<void()>> undo;
  for (const auto& store : AnyStore::all) undo.push_back(store->save());
  try {
    closure();
  } catch (...) {
    for (const auto& restore : undo) restore();
    throw;
  }
}

inline constexpr struct Deferred {
} deferred;
void step(Deferred /*option*/, const auto& closure) { step(closure); }

enum class Edge { wrap, clamp, reflect, fixed };

template <int Rank>
struct Stencil {
  Index radius;
  std::array<Edge, Rank> edges;
  Index sweeps;

  Stencil(Index radius, std::array<Edge, Rank> edges, Index sweeps)
      : radius(radius), edges(edges), sweeps(sweeps) {}

  // Where an index beyond the ends of an axis leads.
  Index inside(int axis, Index index, Index extent) const {
    while (index < 0 || index >= extent) {
      if (edges[axis] == Edge::wrap) {
        index += index < 0 ? extent : -extent;
      } else if (edges[axis] == Edge::reflect && extent > 1) {
        index = index < 0 ? -index : 2 * (extent - 1) - index;
      } else {
        index = std::clamp<Index>(index, 0, extent - 1);
      }
    }
    return index;
  }
};

template <class T, int Rank, class Body>
void stencil(const Array<T, Rank>& array, const Stencil<Rank>& shape, const Body& body,
             const auto&... inputs) {
  const Point<Rank>& extents = array.domain.extents;
  const auto update = [&](auto... each) {
    const Point<Rank> index{each...};
    for (int a = 0; a < Rank; ++a) {
      const bool near_end = index[a] < shape.radius || index[a] >= extents[a] - shape.radius;
      if (near_end && shape.edges[a] == Edge::fixed) return;
    }
    const auto around = [&](const auto& source) {
      return [&](auto... offsets) {
        Point<Rank> at{offsets...};
        for (int a = 0; a < Rank; ++a) at[a] = shape.inside(a, index[a] + at[a], extents[a]);
        return std::apply(source, at);
      };
    };
    array.write(each...) = static_cast<T>(body(around(array), around(inputs)...));
  };
  for (Index sweep = 0; sweep < shape.sweeps; ++sweep) forall(array.domain, update);
}

}  // namespace serial
