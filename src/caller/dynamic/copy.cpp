#include "caller/dynamic/copy.hpp"

#include "caller/library/body_boxes.hpp"
#include "caller/library/transient_arrays.hpp"
#include "tarn/loops.hpp"

namespace tarn::dynamic {
namespace {

constexpr Index kTileElements = Index{1} << 21;

// An iteration copies one tile of the source. Any beyond the last do nothing.
struct CopyBody {
  Array source;
  Array target;
  Shape first;
  Shape tile;

  static CopyBody unpacked(const std::byte*& in) {
    using detail::unpack;
    return {unpack<Array>(in), unpack<Array>(in), unpack<Shape>(in), unpack<Shape>(in)};
  }

  [[gnu::noinline]] void operator()(const Point<1>& index) const {
    library::run_apart([&] {
      const Shape extents = source.extents();
      Region box = whole(tile);
      Index rest = index[0];
      for (int axis = source.rank() - 1; axis >= 0; --axis) {
        const Index tiles = (extents[axis] + tile[axis] - 1) / tile[axis];
        box.first[axis] = std::exchange(rest, rest / tiles) % tiles * tile[axis];
      }
      if (rest > 0) return;
      box = intersection(box, whole(extents));
      std::vector<std::byte> values(count_of(box.extents) * size_of(source.type()));
      library::read_box(source.slot(), box_of(box), values);
      for (int axis = 0; axis < source.rank(); ++axis) box.first[axis] += first[axis];
      library::write_box(target.slot(), box_of(box), values);
    });
  }
};

constexpr detail::Kernel kCopy{.load = detail::load<CopyBody>,
                               .unload = detail::unload<CopyBody>,
                               .run_row = detail::run_row<1, CopyBody, void>,
                               .has_long_iterations = true,
                               .works_by_rows = true};

}  // namespace

void copy_into(const Array& target, const Shape& first, const Array& source) {
  if (source.type() != target.type() || source.rank() != target.rank() ||
      std::ssize(first) != target.rank())
    throw Error("values can be copied only between arrays of one type and rank");
  const Shape extents = source.extents();
  if (count_of(extents) == 0) return;
  Shape tile = source.block();
  Index tiles = 1;
  for (int axis = source.rank() - 1; axis >= 0; --axis) {
    tile[axis] =
        std::min(tile[axis] * std::max<Index>(kTileElements / count_of(tile), 1), extents[axis]);
    tiles *= (extents[axis] + tile[axis] - 1) / tile[axis];
  }
  const Index shares = library::share_count();
  library::run_dealt("copying values", kCopy, shares, (tiles + shares - 1) / shares,
                     detail::packed(source, target, first, tile));
}

}  // namespace tarn::dynamic
