"""`main` may reach a static constant of a body whose loop is still waiting. If that gives it another value, the step fails."""

from rig import Cluster, program, verdict

job = program(
    r"""
#include <cstdio>
#include <map>
#include <tarn/tarn.hpp>
using tarn::Index;
int base;
double number(Index) { static const double kRoot = std::sqrt(base); return kRoot; }
double table(Index k) { static const std::vector<double> kTable(base, 2.0); return kTable[k % 9]; }
double tree(Index) { static const std::map<std::string, double> kTree{{"a", base}, {"b", 1}}; return kTree.at("a"); }
double first(Index k) { static const double kFirst = k + 1; return kFirst; }

template <auto kRead>
void defer() try {
  tarn::step(tarn::deferred, [] {
    const auto sum = [] { return tarn::reduce_later(tarn::Domain(100), tarn::sum, [](Index k) { return kRead(k); }); };
    const auto one = sum(), two = sum();
    const double own = kRead(7);
    const auto three = sum();
    std::printf("%g %g %g %g;", one.get(), two.get(), own, three.get());
  });
} catch (const tarn::Error& error) { std::puts(error.what()); }

int main() {
  base = 9;
  defer<number>(), defer<table>(), defer<tree>(), defer<first>();
}
"""
)
said = Cluster().run(job).stdout
verdict(
    said.startswith("300 300 3 300;200 200 2 200;900 900 9 900;") and "has set differently" in said,
    said,
)
