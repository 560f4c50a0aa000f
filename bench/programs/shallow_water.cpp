// Nonlinear shallow water on a periodic C grid: 300 steps, saved every 50. Run it again to resume.
// usage: shallow_water [forall|stencil] [size]
#include <unistd.h>
#include "common.hpp"
constexpr int STEPS = 300, EVERY = 50;
constexpr double G = 9.81 * 0.01, A = 0.01, F = 1e-3;  // g dt/dx, dt/dx and f dt.

// Each takes fields that are indexed by offset. They are applied in turn (forward-backward).
const auto next_h = [](auto h, auto u, auto v) {
  return h(0, 0) - A / 2 *
                       (u(0, 1) * (h(0, 1) + h(0, 0)) - u(0, 0) * (h(0, 0) + h(0, -1)) +
                        v(1, 0) * (h(1, 0) + h(0, 0)) - v(0, 0) * (h(0, 0) + h(-1, 0)));
};
const auto next_u = [](auto u, auto h, auto v) {
  const double vb = (v(0, 0) + v(1, 0) + v(0, -1) + v(1, -1)) / 4;
  return u(0, 0) - G * (h(0, 0) - h(0, -1)) + F * vb -
         A / 2 * (u(0, 0) * (u(0, 1) - u(0, -1)) + vb * (u(1, 0) - u(-1, 0)));
};
const auto next_v = [](auto v, auto h, auto u) {
  const double ub = (u(0, 0) + u(0, 1) + u(-1, 0) + u(-1, 1)) / 4;
  return v(0, 0) - G * (h(0, 0) - h(-1, 0)) - F * ub -
         A / 2 * (ub * (v(0, 1) - v(0, -1)) + v(0, 0) * (v(1, 0) - v(-1, 0)));
};
double hill(Index y, Index x, Index n) {
  return 100 + 1 / (1 + ((y - n / 2) * (y - n / 2) + (x - n / 9) * (x - n / 9)) / 900.);
}

using Field = std::vector<double>;
void serial_sweep(Index n, Field& a, const Field& b, const Field& c, Field& out, auto rule) {
  for (Index y = 0; y < n; ++y) {
    const Index rows[3] = {(y + n - 1) % n * n, y * n, (y + 1) % n * n};
    for (Index x : {Index(0), n - 1}) {
      const auto at = [&](const Field& f) {
        return [&](int j, int i) { return f[rows[j + 1] + (x + i + n) % n]; };
      };
      out[y * n + x] = rule(at(a), at(b), at(c));
    }
#pragma GCC ivdep
    for (Index x = 1; x < n - 1; ++x) {
      const auto at = [&](const Field& f) {
        return [&](int j, int i) { return f[rows[j + 1] + x + i]; };
      };
      out[y * n + x] = rule(at(a), at(b), at(c));
    }
  }
  a.swap(out);
}
using Array = tarn::Array<double, 2>;
void tarn_sweep(bool stencil, Array a, Array b, Array c, auto rule) {
  if (stencil)
    return tarn::stencil(a, tarn::Stencil<2>(1, {tarn::Edge::wrap, tarn::Edge::wrap}), rule, b, c);
  const Index n = a.domain().extent(0);
  tarn::forall(a.domain(), [=](Index y, Index x) {
    const auto at = [&](const Array& f) {
      return [&](int j, int i) -> double {
        return f(j ? (y + j + n) % n : y, i ? (x + i + n) % n : x);
      };
    };
    a(y, x) = rule(at(a), at(b), at(c));
  });
}

int main(int argc, char** argv) {
  const bool stencil = argc < 2 || argv[1] == std::string("stencil");
  const Index n = argc > 2 ? std::atol(argv[2]) : sized(324, 1024);
  const tarn::Domain grid(n, n);
  // Step names outlive their arrays, so each new run needs a name of its own.
  if (tarn::list("shallow_water/").size() < 3) {
    const auto id = std::to_string(std::chrono::system_clock::now().time_since_epoch().count());
    for (auto name : {"shallow_water/h", "shallow_water/u", "shallow_water/v"})
      fresh<double>(name, grid, {{"run", id}});
  }
  const std::string run = tarn::describe("shallow_water/h").attributes.at("run");
  const auto H = tarn::open<double, 2>("shallow_water/h"),
             U = tarn::open<double, 2>("shallow_water/u"),
             V = tarn::open<double, 2>("shallow_water/v");
  const double total = seconds([&] {
    tarn::step(tarn::named(run + "/init"),
               [&] { tarn::forall(grid, [=](Index y, Index x) { H(y, x) = hill(y, x, n); }); });
    for (int s = 0; s < STEPS; s += EVERY) {
      const bool ran = tarn::step(tarn::named(run + "/" + std::to_string(s)), [&] {
        for (int k = 0; k < EVERY; ++k)
          tarn_sweep(stencil, H, U, V, next_h), tarn_sweep(stencil, U, H, V, next_u),
              tarn_sweep(stencil, V, H, U, next_v);
      });
      std::printf("  step %d %s\n", s + EVERY, ran ? "saved" : "had been saved"),
          std::fflush(stdout);
    }
  });

  Field h(n * n), u(n * n), v(n * n), spare(n * n);
  const double serial = seconds([&] {
    for (Index i = 0; i < n * n; ++i) h[i] = hill(i / n, i % n, n);
    for (int s = 1; s <= STEPS; ++s) {
      serial_sweep(n, h, u, v, spare, next_h), serial_sweep(n, u, h, v, spare, next_u),
          serial_sweep(n, v, h, u, spare, next_v);
      if (s % EVERY) continue;
      FILE* file = std::fopen("checkpoint.bin", "wb");
      for (Field* f : {&h, &u, &v}) std::fwrite(f->data(), 8, n * n, file);
      std::fflush(file), fsync(fileno(file)), std::fclose(file);
    }
  });
  std::remove("checkpoint.bin");
  const long wrong = mismatches(H.get(), h) + mismatches(U.get(), u) + mismatches(V.get(), v) +
                     !std::isfinite(h[n * n / 2]);
  for (const auto& a : tarn::list("shallow_water/")) tarn::remove(a.name);
  return verdict("shallow_water", total, serial, wrong);
}
