"""Products and quotients of complex floats are right, in `main` and in bodies."""

from rig import Cluster, program, undecided, verdict

SOURCE = r"""
#include <tarn/tarn.hpp>
#include <complex>
#include <cstdio>
template <class Real>
void show(const char* name, Real one) {
  using Complex = std::complex<Real>;
  const auto a = tarn::create<Real>(name, tarn::Domain(4));
  a.put(std::vector<Real>{1, 2, 3, 4});
  tarn::forall(tarn::Domain(1), [=](tarn::Index) {
    const Complex x(a(0), a(1)), y(a(2), a(3)), product = x * y, quotient = x / y;
    a(0) = product.real(), a(1) = product.imag(), a(2) = quotient.real(), a(3) = quotient.imag();
  });
  for (const Real value : a.get()) std::printf("%g ", value);
  const Complex own = Complex(one, 2) * Complex(3, 4 * one);
  std::printf("main %g %g\n", own.real(), own.imag());
}
int main(int count, char**) { show<double>("wide", count), show<float>("narrow", count); }
"""
RIGHT = "-5 10 0.44 0.08 main -5 10"
said = Cluster(3).run(program(SOURCE)).stdout.splitlines()
if said[:1] != [RIGHT] or len(said) != 2:
    undecided(f"the control gave {said}")
verdict(said[1] == RIGHT, f"(1+2i)(3+4i) and (1+2i)/(3+4i) in floats: {said[1]}")
