// The covariances between the days of a field, as for its empirical orthogonal functions. Each tile
// of the result is one call of BLAS.
#include <cblas.h>

#include "common.hpp"

constexpr Index kDays = sized(256, 800), kCells = 8000, kSide = 128;

void multiply(Index rows, Index columns, const double* left, const double* right, double* into) {
  cblas_dgemm(CblasRowMajor, CblasNoTrans, CblasTrans, rows, columns, kCells, 1, left, kCells,
              right, kCells, 0, into, columns);
}

int main() {
  const auto field = fresh<double>("covariance/field", Domain{kDays, kCells});
  const auto result = fresh<double>("covariance/result", Domain{kDays, kDays});
  tarn::forall(field.domain(), [=](Index day, Index cell) {
    field(day, cell) = uniform(day * kCells + cell) - 0.5;
  });

  const double cluster = seconds([&] {
    tarn::for_tiles(
        tarn::tiles({kSide, kSide}), tarn::out(result), [=](tarn::Tile<double, 2> tile) {
          const auto days = [&](int axis) {
            return field.get({{tile.first(axis), 0}, {tile.extent(axis), kCells}});
          };
          multiply(tile.extent(0), tile.extent(1), days(0).data(), days(1).data(), tile.data());
        });
  });
  const std::vector<double> given = field.get();
  std::vector<double> plain(kDays * kDays);
  const double one_core =
      seconds([&] { multiply(kDays, kDays, given.data(), given.data(), plain.data()); });
  const long wrong = mismatches(result.get(), plain, 1e-9);
  for (const char* name : {"covariance/field", "covariance/result"}) tarn::remove_now(name);
  return verdict("covariance", cluster, one_core, wrong);
}
