#include <cstring>

#include "dynamic/loops.hpp"
#include "tarn/reduce.hpp"

namespace tarn::dynamic {
namespace {

template <class T>
using Widest = std::conditional_t<std::is_floating_point_v<T>, double,
                                  std::conditional_t<std::is_signed_v<T>, Index, std::uint64_t>>;

using detail::Lattice;
using detail::Point4;

// A waiting iteration holds a block's values and their partial results, so there must be few.
constexpr Index kMostIterations = 256;

// Some of an array's axes, cut as its blocks are. The other axes have extent 1.
struct Axes {
  Point4 extents;
  Point4 block;

  Lattice grid() const {
    Lattice grid{.step = block};
    for (int a = 0; a < kMaxRank; ++a) grid.count[a] = (extents[a] + block[a] - 1) / block[a];
    return grid;
  }
  Lattice cell(Index number) const {
    Lattice cell{.first = grid().at(number)};
    for (int a = 0; a < kMaxRank; ++a)
      cell.count[a] = std::min(block[a], extents[a] - cell.first[a]);
    return cell;
  }
};

// Reads one block in its own order, and gives its values grouped by the result that they go to.
template <class T>
void read_block(const tarn::Array<T, kMaxRank>& source, const Lattice& kept, const Lattice& reduced,
                std::vector<Widest<T>>& values) {
  values.resize(kept.size() * reduced.size());
  Point4 first{};
  Point4 count{};
  Point4 stride{};
  Index kept_stride = reduced.size();
  Index reduced_stride = 1;
  for (int a = kMaxRank - 1; a >= 0; --a) {
    first[a] = kept.first[a] + reduced.first[a];
    count[a] = kept.count[a] * reduced.count[a];
    Index& next = kept.count[a] > 1 ? kept_stride : reduced_stride;
    stride[a] = std::exchange(next, next * count[a]);
  }
  for (Index i = 0; i < count[0]; ++i) {
    for (Index j = 0; j < count[1]; ++j) {
      for (Index k = 0; k < count[2]; ++k) {
        Widest<T>* row = &values[i * stride[0] + j * stride[1] + k * stride[2]];
        for (Index l = 0; l < count[3]; ++l) {
          const T value = source(first[0] + i, first[1] + j, first[2] + k, first[3] + l);
          row[l * stride[3]] = value;  // NOLINT(bugprone-signed-char-misuse): it is a number.
        }
      }
    }
  }
}

// Reduces the blocks that share one cell of the kept axes.
template <class Reducer, class T, class Result>
void reduce_column(const tarn::Array<T, kMaxRank>& source, const Lattice& kept, const Axes& reduced,
                   const tarn::Array<Result, kMaxRank>& into) {
  std::vector<typename Reducer::template Partial<Widest<T>>> partials;
  partials.reserve(kept.size());
  std::vector<Widest<T>> values;
  for (Index number = 0; number < reduced.grid().size(); ++number) {
    const Lattice cell = reduced.cell(number);
    read_block(source, kept, cell, values);
    for (Index k = 0; k < kept.size(); ++k) {
      const auto partial = Reducer::fold(&values[k * cell.size()], {cell, 0, cell.size()});
      number == 0 ? partials.push_back(partial)
                  : Reducer::template merge<Widest<T>>(partials[k], partial);
    }
  }
  for (Index k = 0; k < kept.size(); ++k) {
    into[kept.at(k)] =
        detail::answer<Reducer, Widest<T>, kMaxRank>(partials.empty() ? nullptr : &partials[k]);
  }
}

template <class T, class Reducer>
void reduce_with(const Array& array, const Reducer& reducer, const std::vector<int>& axes,
                 std::span<std::byte> results) {
  const auto source = array.as<T>();
  const auto read = [=](Index i, Index j, Index k, Index l) {
    return static_cast<Widest<T>>(static_cast<T>(source(i, j, k, l)));
  };
  using Result = decltype(reduce(source.domain(), reducer, read));
  Axes kept{source.domain().extents(), widened(array.block(), 1)};
  Axes reduced{{1, 1, 1, 1}, kept.block};
  for (const int axis : axes) {
    const int wide = kMaxRank - array.rank() + axis;
    std::swap(kept.extents.at(wide), reduced.extents.at(wide));
  }
  const Domain<kMaxRank> domain(kept.extents);
  if (results.size() != domain.size() * sizeof(Result))
    throw Error("a reduction was given the wrong amount of space for its results");
  if (results.empty()) return;
  if (domain.size() == 1) {
    const Result result = reduce(source.domain(), reducer, read);
    std::memcpy(results.data(), &result, sizeof result);
    return;
  }

  const PendingName name;
  const auto into = create<Result>(name.text(), domain);
  const Index columns = kept.grid().size();
  const Index iterations = std::min(columns, kMostIterations);
  forall(Domain(iterations).distributed(Distribution::block, {1}), [=](Index iteration) {
    for (Index column = iteration; column < columns; column += iterations)
      reduce_column<Reducer>(source, kept.cell(column), reduced, into);
  });
  detail::get(into.slot(), {{}, kept.extents}, results);
}

}  // namespace

ElementType result_type(Reduction reduction, ElementType type) {
  if (reduction == Reduction::kMean) return ElementType::float64;
  if (reduction == Reduction::kCount) return ElementType::int64;
  return with_element_type(type, []<class T>(T) { return element_type_of<Widest<T>>; });
}

void reduce_axes(const Array& array, Reduction reduction, const std::vector<int>& axes,
                 std::span<std::byte> results) {
  with_element_type(array.type(), [&]<class T>(T) {
    switch (reduction) {
      case Reduction::kSum:
        return reduce_with<T>(array, nansum, axes, results);
      case Reduction::kMean:
        return reduce_with<T>(array, nanmean, axes, results);
      case Reduction::kMin:
        return reduce_with<T>(array, nanmin, axes, results);
      case Reduction::kMax:
        return reduce_with<T>(array, nanmax, axes, results);
      case Reduction::kCount:
        return reduce_with<T>(array, nancount, axes, results);
    }
  });
}

}  // namespace tarn::dynamic
