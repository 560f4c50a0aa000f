#include "cycle.hpp"

#include <cinttypes>
#include <cstdio>

namespace nightly {
namespace {

using tarn::Index;

u64 checksum(const tarn::Array<double, 1>& values) {
  return tarn::reduce(values.domain(), tarn::sum,
                      [=](Index k) { return digest<double>(values(k), k); });
}

}  // namespace

void fill(const Size& size, const Arrays& arrays) {
  const auto field = arrays.field;
  tarn::forall(field.domain(), [=](Index level, Index y, Index x) {
    field(level, y, x) = initial(size, {level, y, x});
  });
}

void sweep(const Size& size, const Arrays& arrays) {
  using tarn::Edge;
  const tarn::Stencil<3> shape(1, {Edge::clamp, Edge::clamp, Edge::wrap}, size.sweeps);
  tarn::stencil(arrays.field, shape, [](auto u) {
    return diffuse(u(0, 0, 0), u(0, 0, -1), u(0, 0, 1), u(0, -1, 0), u(0, 1, 0), u(-1, 0, 0),
                   u(1, 0, 0));
  });
}

void look_up(const Size& size, const Arrays& arrays, int cycle) {
  tarn::forall(arrays.innov.domain(), [size, cycle, field = arrays.field, innov = arrays.innov,
                                       hits = arrays.hits](Index k) {
    const Point p = position(size, kLookup, cycle, k);
    const double first = field(p.level, p.y, p.x);
    const Point q = upstream(size, p, first);
    innov(k) = innovation(size, cycle, k, first, field(q.level, q.y, q.x));
    hits(p.y, p.x) += 1;
  });
}

void call_columns(const Size& size, const Arrays& arrays, int cycle) {
  tarn::forall(arrays.columns.domain(), [size, cycle, field = arrays.field,
                                         columns = arrays.columns](Index k) {
    const Point p = position(size, kColumn, cycle, k);
    columns(k) = tarn::on(field(p.level, p.y, p.x), [=] {
      return tarn::lanes([](const auto& column, const auto& flux) { return relax(column, flux); },
                         column_at(p, field), first_flux(k));
    });
  });
}

void call_patches(const Size& size, const Arrays& arrays, int cycle) {
  tarn::forall(arrays.patches.domain(), [size, cycle, field = arrays.field,
                                         patches = arrays.patches](Index k) {
    const Point p = position(size, kPatchCall, cycle, k);
    patches(k) = tarn::on(field(p.level, p.y, p.x), [=] { return patch_call(p, field); });
  });
}

std::string summarise(const Size& size, const Arrays& arrays, int cycle) {
  const auto field = arrays.field;
  const auto hits = arrays.hits;
  const auto [statistics, field_sum] = tarn::reduce(
      field.domain(), std::pair(std::tuple(tarn::min, tarn::max, tarn::mean), tarn::sum),
      [=](Index level, Index y, Index x) {
        const double value = field(level, y, x);
        return std::pair(value, digest(value, flat(size, {level, y, x})));
      });
  const auto [low, high, mean] = statistics;
  const u64 hits_sum = tarn::reduce(hits.domain(), tarn::sum, [=](Index y, Index x) {
    return digest<i64>(hits(y, x), y * size.lon + x);
  });

  std::array<char, 256> line{};
  std::snprintf(line.data(), line.size(),
                "cycle %d field=%016" PRIx64 " innov=%016" PRIx64 " hits=%016" PRIx64
                " columns=%016" PRIx64 " patches=%016" PRIx64 " min=%.17g max=%.17g mean=%.6f",
                cycle, field_sum, checksum(arrays.innov), hits_sum, checksum(arrays.columns),
                checksum(arrays.patches), low, high, mean);
  return line.data();
}

}  // namespace nightly
