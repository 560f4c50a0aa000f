// Conjugate gradients for a 2-D Helmholtz problem, to a relative residual of 1e-8.
// usage: cg [size] [nostep]
#include "common.hpp"

template <class At>
double apply(Index y, Index x, Index n, At p) {
  return 4.01 * p(y, x) - (y > 0 ? p(y - 1, x) : 0) - (y < n - 1 ? p(y + 1, x) : 0) -
         (x > 0 ? p(y, x - 1) : 0) - (x < n - 1 ? p(y, x + 1) : 0);
}

int main(int argc, char** argv) {
  const Index n = argc > 1 ? std::atol(argv[1]) : sized(162, 512), m = n * n;
  std::vector<double> b(m), sol(m), q(m);
  for (Index i = 0; i < m; ++i) b[i] = uniform(i) - 0.5;
  int serial_rounds = 0, rounds = 0;
  const double serial = seconds([&] {
    auto r = b, p = b;
    double rr = 0;
    for (double e : r) rr += e * e;
    for (const double goal = 1e-16 * rr; rr > goal; ++serial_rounds) {
      double pq = 0, next = 0;
      for (Index y = 0; y < n; ++y)
        for (Index x = 0; x < n; ++x)
          pq += p[y * n + x] *
                (q[y * n + x] = apply(y, x, n, [&](Index j, Index i) { return p[j * n + i]; }));
      const double alpha = rr / pq;
      for (Index i = 0; i < m; ++i)
        sol[i] += alpha * p[i], r[i] -= alpha * q[i], next += r[i] * r[i];
      for (Index i = 0; i < m; ++i) p[i] = r[i] + next / rr * p[i];
      rr = next;
    }
  });

  const tarn::Domain grid(n, n);
  const auto X = fresh<double>("cg/x", grid), R = fresh<double>("cg/r", grid),
             P = fresh<double>("cg/p", grid), Q = fresh<double>("cg/q", grid);
  R.put(b), P.put(b);
  const bool plus_equals = std::getenv("PLUS_EQUALS");
  const auto solve = [&] {
    double rr = tarn::reduce(grid, tarn::sum, [=](Index y, Index x) { return R(y, x) * R(y, x); });
    for (const double goal = 1e-16 * rr; rr > goal; ++rounds) {
      const double alpha =
          rr / tarn::reduce(grid, tarn::sum, [=](Index y, Index x) {
            const double e = apply(y, x, n, [&](Index j, Index i) -> double { return P(j, i); });
            Q(y, x) = e;
            return P(y, x) * e;
          });
      double next;
      if (plus_equals) {  // As the textbook writes it.
        tarn::forall(grid, [=](Index y, Index x) {
          X(y, x) += alpha * P(y, x), R(y, x) -= alpha * Q(y, x);
        });
        next = tarn::reduce(grid, tarn::sum, [=](Index y, Index x) { return R(y, x) * R(y, x); });
      } else {
        next = tarn::reduce(grid, tarn::sum, [=](Index y, Index x) {
          const double e = R(y, x) - alpha * Q(y, x);
          X(y, x) = X(y, x) + alpha * P(y, x), R(y, x) = e;
          return e * e;
        });
      }
      tarn::forall(grid,
                   [=, beta = next / rr](Index y, Index x) { P(y, x) = R(y, x) + beta * P(y, x); });
      rr = next;
    }
  };
  const double total = seconds([&] { argc > 2 ? solve() : tarn::step(solve); });
  std::printf("  %ld x %ld: %d iterations (one core: %d), %.2f ms each\n", n, n, rounds,
              serial_rounds, 1e3 * total / rounds);
  const long wrong = mismatches(X.get(), sol, 1e-7);
  for (const auto& a : tarn::list("cg/")) tarn::remove(a.name);
  return verdict("cg", total, serial, wrong);
}
