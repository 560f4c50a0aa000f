// The stages of a model that work on lines and tiles, with scratch arrays, scans, sorts and limits.
#include <algorithm>
#include <cmath>

#include "faults/caller/model.hpp"

namespace tarn::faults {
namespace {

// It keeps the field's values within their range.
constexpr auto kFade = [](double total, double value) { return 0.25 * total + 0.75 * value; };

int axis_for(Value salt) { return static_cast<int>(pick(salt, 3)); }

Value expect_faded(Mirror& mirror, int axis) {
  Plain<double, 3>& field = mirror.field;
  Index stride = 1;
  for (int later = axis + 1; later < 3; ++later) stride *= field.extents[later];
  for (Index k = 0; k < std::ssize(field.values); ++k)
    if (k / stride % field.extents[axis] > 0)
      field.values[k] = kFade(field.values[k - stride], field.values[k]);
  return 0;
}

Value fade_columns(const Model& model, Value /*salt*/) {
  forall(Box<2>{{}, model.means.domain().extents()}, [field = model.field](Index y, Index x) {
    for (Index level = 1; level < Shape::kLevels; ++level)
      field(level, y, x) = kFade(field(level - 1, y, x), field(level, y, x));
  });
  return 0;
}

Value fade_lines(const Model& model, Value salt) {
  for_lines(axis(axis_for(salt)), inout(model.field), [](Index, Index, std::span<double> line) {
    for (std::size_t k = 1; k < line.size(); ++k) line[k] = kFade(line[k - 1], line[k]);
  });
  return 0;
}

// It goes by way of a temporary, which a replay must make again.
Value fade_by_scan(const Model& model, Value salt) {
  step([&] {
    const auto work = temporary<double>(model.field.domain());
    scan(axis(axis_for(salt)), model.field, work, kFade);
    for_tiles(tiles({kWhole, 16, 1 + pick(salt, 100)}), in(work), out(model.field),
              [](Tile<const double, 3> from, Tile<double, 3> into) {
                std::ranges::copy(from, into.begin());
              });
  });
  return 0;
}

auto test_for(Value salt) {
  return
      [salt](double value) { return pick(hash(salt, static_cast<Index>(bits_of(value))), 3) == 0; };
}

Value select_means(const Model& model, Value salt) {
  return select(model.means, model.found, test_for(salt));
}

Value expect_select_means(Mirror& mirror, Value salt) {
  const auto first = mirror.found.values.begin();
  return std::ranges::copy_if(mirror.means.values, first, test_for(salt)).out - first;
}

Value sort_found(const Model& model, Value /*salt*/) {
  tarn::sort(model.found);
  return 0;
}

Value expect_sort_found(Mirror& mirror, Value /*salt*/) {
  std::ranges::stable_sort(mirror.found.values, [](double a, double b) {
    return a < b || (!std::isnan(a) && std::isnan(b));
  });
  return 0;
}

// Calls `visit(y, x, value, raises)` for one of a salt's limits. Many meet in one element.
void with_limit(Shape shape, Value salt, Index k, const auto& visit) {
  const Place place = place_of(shape, salt, k % (shape.calls() / 3));
  visit(place.y, place.x, static_cast<double>(pick(hash(salt, k), 200) - 100) + 0.5, k % 2 == 0);
}

Value limit_means(const Model& model, Value salt) {
  forall(model.called.domain(), [salt, shape = model.shape, means = model.means](Index k) {
    with_limit(shape, salt, k, [&](Index y, Index x, double value, bool raises) {
      raises ? means(y, x).raise_to(value) : means(y, x).lower_to(value);
    });
  });
  return 0;
}

Value expect_limit_means(Mirror& mirror, Value salt) {
  for (const bool turn : {false, true})
    for (Index k = 0; k < std::ssize(mirror.called.values); ++k)
      with_limit(mirror.shape, salt, k, [&](Index y, Index x, double value, bool raises) {
        double& mean = mirror.means(y, x);
        if (raises == turn && (raises ? mean < value : mean > value)) mean = value;
      });
  return 0;
}

constexpr auto kExpectLines = [](Mirror& mirror, Value salt) {
  return expect_faded(mirror, axis_for(salt));
};

constexpr std::array kLineStages{
    Stage{"columns", fade_columns, [](Mirror& mirror, Value) { return expect_faded(mirror, 0); }},
    Stage{"for_lines", fade_lines, kExpectLines},
    Stage{"scan and for_tiles", fade_by_scan, kExpectLines},
    Stage{"select", select_means, expect_select_means, false},
    Stage{"limits", limit_means, expect_limit_means, false},
    Stage{"sort", sort_found, expect_sort_found, false}};

}  // namespace

std::span<const Stage> line_stages() { return kLineStages; }

}  // namespace tarn::faults
