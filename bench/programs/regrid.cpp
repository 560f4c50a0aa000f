// Regridding with sparse weights held in arrays: 0.1 degree to 0.25 degree, 25 weights a row.
// usage: regrid [csr] [coo] [batch]
#include <algorithm>
#include "common.hpp"
constexpr Index SY = sized(180, 1800), SX = 3600, DY = sized(72, 720), DX = 1440, ROWS = DY * DX,
                NNZ = ROWS * 25, NT = 12;

int main(int argc, char** argv) {
  const auto wanted = [&](std::string s) {
    return argc == 1 || std::count(argv + 1, argv + argc, s);
  };
  std::vector<std::int64_t> start(ROWS + 1);
  std::vector<std::int32_t> row(NNZ), col(NNZ);
  std::vector<double> w(NNZ), expected(ROWS), by_coo(ROWS);
  std::vector<float> source(SY * SX);
  for (Index k = 0; k < NNZ; ++k) {
    const Index r = k / 25, y = std::clamp<Index>(r / DX * 5 / 2 + k % 25 / 5 - 1, 0, SY - 1);
    row[k] = r, col[k] = y * SX + (r % DX * 5 / 2 + k % 5 - 1 + SX) % SX, w[k] = uniform(k) / 12.5,
    start[r + 1] = k + 1;
  }
  for (Index i = 0; i < SY * SX; ++i) source[i] = 280 + 20 * uniform(~i);

  const auto P = fresh<std::int64_t>("regrid/start", tarn::Domain(ROWS + 1));
  const auto R = fresh<std::int32_t>("regrid/row", tarn::Domain(NNZ)),
             C = fresh<std::int32_t>("regrid/col", tarn::Domain(NNZ));
  const auto W = fresh<double>("regrid/w", tarn::Domain(NNZ));
  const auto S = fresh<float>("regrid/source", tarn::Domain(SY, SX));
  timed("tarn: load weights and source",
        [&] { P.put(start), R.put(row), C.put(col), W.put(w), S.put(source); });

  const double serial = timed("one core: CSR", [&] {
    for (Index r = 0; r < ROWS; ++r) {
      double sum = 0;
      for (Index k = start[r]; k < start[r + 1]; ++k) sum += w[k] * source[col[k]];
      expected[r] = sum;
    }
  });
  timed("one core: COO", [&] {
    for (Index k = 0; k < NNZ; ++k) by_coo[row[k]] += w[k] * source[col[k]];
  });

  long wrong = 0;
  double best = INFINITY;
  for (int run = 0; run < 3 && wanted("csr"); ++run) {
    const auto D = fresh<double>("regrid/out", tarn::Domain(DY, DX));
    best = std::min(best, timed("tarn: CSR", [&] {
                      tarn::forall(D.domain(), [=](Index y, Index x) {
                        double sum = 0;
                        const Index end = P(y * DX + x + 1);
                        for (Index k = P(y * DX + x); k < end; ++k) {
                          const Index c = C(k);
                          sum += W(k) * S(c / SX, c % SX);
                        }
                        D(y, x) = sum;
                      });
                    }));
    wrong += mismatches(D.get(), expected);
  }
  for (int run = 0; run < 3 && wanted("coo"); ++run) {
    const auto D = fresh<double>("regrid/out", tarn::Domain(DY, DX));
    best = std::min(best, timed("tarn: COO", [&] {
                      tarn::forall(W.domain(), [=](Index k) {
                        const Index r = R(k), c = C(k);
                        D(r / DX, r % DX) += W(k) * S(c / SX, c % SX);
                      });
                    }));
    wrong += mismatches(D.get(), by_coo, 1e-11);
  }
  if (wanted("batch")) {  // The same weights for twelve maps.
    const auto S3 = fresh<float>("regrid/source3", tarn::Domain(NT, SY, SX));
    const auto D3 = fresh<double>("regrid/out3", tarn::Domain(NT, DY, DX));
    std::vector<float> many(NT * SY * SX);
    std::vector<double> out(NT * ROWS);
    for (size_t i = 0; i < many.size(); ++i) many[i] = 280 + 20 * uniform(i);
    S3.put(many);
    timed("one core: CSR, 12 maps", [&] {
      for (Index t = 0; t < NT; ++t)
        for (Index r = 0; r < ROWS; ++r)
          for (Index k = start[r]; k < start[r + 1]; ++k)
            out[t * ROWS + r] += w[k] * many[t * SY * SX + col[k]];
    });
    timed("tarn: CSR, 12 maps", [&] {
      tarn::forall(D3.domain(), [=](Index t, Index y, Index x) {
        double sum = 0;
        const Index end = P(y * DX + x + 1);
        for (Index k = P(y * DX + x); k < end; ++k) {
          const Index c = C(k);
          sum += W(k) * S3(t, c / SX, c % SX);
        }
        D3(t, y, x) = sum;
      });
    });
    wrong += mismatches(D3.get(), out);
  }
  for (const auto& a : tarn::list("regrid/")) tarn::remove(a.name);
  return verdict("regrid", best, serial, wrong);
}
