// NetCDF in; monthly climatology, anomalies, trend and 90th percentile; NetCDF out.
// usage: climatology [months] [reblock]
#include <netcdf.h>
#include <algorithm>
#include <tarn/files.hpp>
#include "common.hpp"
constexpr Index NY = 721, NX = 1440, CELLS = NY * NX;

template <class At>
float month_mean(Index m, Index nt, At at) {
  double sum = 0;
  int n = 0;
  for (Index t = m; t < nt; t += 12)
    if (float v = at(t); v == v) sum += v, ++n;
  return n ? sum / n : NAN;
}
template <class At>
float slope(Index nt, At at) {
  double n = 0, st = 0, sv = 0, stt = 0, stv = 0;
  for (Index t = 0; t < nt; ++t)
    if (float v = at(t); v == v) ++n, st += t, sv += v, stt += t * t, stv += double(t) * v;
  return n > 1 ? (n * stv - st * sv) / (n * stt - st * st) : NAN;
}
template <class At>
float p90(Index nt, At at) {
  std::vector<float> s;
  s.reserve(nt);
  for (Index t = 0; t < nt; ++t)
    if (float v = at(t); v == v) s.push_back(v);
  if (s.empty()) return NAN;
  const double h = 0.9 * (s.size() - 1);
  const auto lo = s.begin() + Index(h);
  std::nth_element(s.begin(), lo, s.end());
  return lo + 1 == s.end() ? *lo
                           : *lo + (h - Index(h)) * (*std::min_element(lo + 1, s.end()) - *lo);
}

void ok(int e) {
  if (e) std::printf("netcdf: %s\n", nc_strerror(e)), std::exit(2);
}
void write_nc(const char* file, const char* var, const std::vector<float>& v) {
  const size_t n[3] = {v.size() / CELLS, NY, NX};
  const char* names[3] = {"time", "lat", "lon"};
  const std::string units[3] = {"days since 2000-01-01", "degrees_north", "degrees_east"};
  int f, d[3], c, id;
  ok(nc_create(file, NC_NETCDF4 | NC_CLOBBER, &f));
  for (int a = 0; a < 3; ++a) {
    ok(nc_def_dim(f, names[a], n[a], d + a)), ok(nc_def_var(f, names[a], NC_DOUBLE, 1, d + a, &c));
    ok(nc_put_att_text(f, c, "units", units[a].size(), units[a].data()));
    if (!a) ok(nc_put_att_text(f, c, "calendar", 7, "360_day"));
    std::vector<double> x(n[a]);
    for (size_t i = 0; i < n[a]; ++i) x[i] = a == 0 ? 15 + 30. * i : a == 1 ? -90 + i / 4. : i / 4.;
    ok(nc_put_var_double(f, c, x.data()));
  }
  ok(nc_def_var(f, var, NC_FLOAT, 3, d, &id)), ok(nc_put_att_text(f, id, "units", 1, "K"));
  ok(nc_put_var_float(f, id, v.data())), ok(nc_close(f));
}
std::vector<float> read_nc(const char* file, const char* var, size_t n) {
  std::vector<float> v(n);
  int f, id;
  ok(nc_open(file, 0, &f)), ok(nc_inq_varid(f, var, &id)), ok(nc_get_var_float(f, id, v.data())),
      ok(nc_close(f));
  return v;
}

int main(int argc, char** argv) {
  const Index nt = argc > 1 ? std::atol(argv[1]) : sized(25, 252);
  {
    std::vector<float> v(nt * CELLS);
    for (Index i = 0; i < nt * CELLS; ++i) {
      const Index t = i / CELLS, y = i / NX % NY, x = i % NX;
      const bool missing = (y / 60 + x / 90) % 5 == 0 || uniform(~i) < 0.01;
      v[i] = missing ? NAN : 280 + y * 0.02 + std::abs(t % 12 - 6) + 0.002 * t + uniform(i);
    }
    write_nc("in.nc", "tas", v);
  }
  // One core.
  std::vector<float> v, clim(12 * CELLS), trend(CELLS), high(CELLS);
  double serial = timed("one core: read", [&] { v = read_nc("in.nc", "tas", nt * CELLS); });
  serial += timed("one core: climatology", [&] {
    for (Index m = 0; m < 12; ++m)
      for (Index c = 0; c < CELLS; ++c)
        clim[m * CELLS + c] = month_mean(m, nt, [&](Index t) { return v[t * CELLS + c]; });
  });
  serial += timed("one core: p90", [&] {
    for (Index c = 0; c < CELLS; ++c) high[c] = p90(nt, [&](Index t) { return v[t * CELLS + c]; });
  });
  serial += timed("one core: anomalies", [&] {
    for (Index t = 0; t < nt; ++t)
      for (Index c = 0; c < CELLS; ++c) v[t * CELLS + c] -= clim[t % 12 * CELLS + c];
  });
  serial += timed("one core: trend", [&] {
    for (Index c = 0; c < CELLS; ++c)
      trend[c] = slope(nt, [&](Index t) { return v[t * CELLS + c]; });
  });
  serial += timed("one core: write", [&] {
    write_nc("s1.nc", "a", v), write_nc("s2.nc", "c", clim), write_nc("s3.nc", "t", trend),
        write_nc("s4.nc", "p", high);
  });
  for (auto f : {"s1.nc", "s2.nc", "s3.nc", "s4.nc"}) std::remove(f);

  // Tarn.
  tarn::remove("climatology/tas");
  double total =
      timed("tarn: import", [] { tarn::import_file("in.nc", "tas", "climatology/tas"); });
  std::remove("in.nc");
  auto tas = tarn::open<float, 3>("climatology/tas");
  auto attributes = tarn::describe("climatology/tas").attributes;
  tarn::Domain<3> year(12, NY, NX);
  tarn::Domain<2> map(NY, NX);
  if (argc >
      2) {  // An import can't choose its blocks, so copy it into ones that hold whole series.
    constexpr auto block = tarn::Distribution::block;
    year = year.distributed(block, {12, 8, 64}), map = map.distributed(block, {8, 64});
    const auto series =
        fresh<float>("climatology/series", tas.domain().distributed(block, {nt, 8, 64}));
    total += timed("tarn: reblock", [&] {
      tarn::forall(series.domain(),
                   [=](Index t, Index y, Index x) { series(t, y, x) = tas(t, y, x); });
    });
    tarn::remove("climatology/tas"), tas = series;
  }
  const auto anomaly = fresh<float>("climatology/anomaly", tas.domain(), attributes);
  attributes["dimensions"] = "month,lat,lon";
  const auto normal = fresh<float>("climatology/clim", year, attributes);
  attributes["dimensions"] = "lat,lon";
  const auto q = fresh<float>("climatology/p90", map, attributes);
  attributes["units"] = "K/month";
  const auto b = fresh<float>("climatology/trend", map, attributes);
  total += timed("tarn: climatology", [&] {
    tarn::forall(normal.domain(), [=](Index m, Index y, Index x) {
      normal(m, y, x) = month_mean(m, nt, [&](Index t) -> float { return tas(t, y, x); });
    });
  });
  total += timed("tarn: p90", [&] {
    tarn::forall(map, [=](Index y, Index x) {
      q(y, x) = p90(nt, [&](Index t) -> float { return tas(t, y, x); });
    });
  });
  total += timed("tarn: anomalies", [&] {
    tarn::forall(tas.domain(), [=](Index t, Index y, Index x) {
      anomaly(t, y, x) = tas(t, y, x) - normal(t % 12, y, x);
    });
  });
  total += timed("tarn: trend", [&] {
    tarn::forall(map, [=](Index y, Index x) {
      b(y, x) = slope(nt, [&](Index t) -> float { return anomaly(t, y, x); });
    });
  });
  total += timed("tarn: export (four files)", [] {
    for (std::string n : {"anomaly", "clim", "trend", "p90"})
      tarn::export_file("climatology/" + n, n + ".nc", {.overwrite = true});
  });

  const long wrong = mismatches(v, read_nc("anomaly.nc", "anomaly", v.size())) +
                     mismatches(clim, read_nc("clim.nc", "clim", clim.size())) +
                     mismatches(trend, read_nc("trend.nc", "trend", CELLS)) +
                     mismatches(high, read_nc("p90.nc", "p90", CELLS)) +
                     (read_nc("trend.nc", "lat", NY)[1] != -89.75f) +
                     (read_nc("anomaly.nc", "time", nt)[1] != 45);
  std::remove("anomaly.nc");
  for (const auto& a : tarn::list("climatology/")) tarn::remove(a.name);
  return verdict("climatology", total, serial, wrong);
}
