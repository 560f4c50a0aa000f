"""All that an OpenMP team does within a step or a serial loop is part of it: reads, tasks, inner teams, loops and steps."""

from _serial import holds

holds(
    r"""
#include <omp.h>
#include <stdexcept>

int visits;

void use(tarn::Array<long, 1> a) {
  a(0) = 5;
#pragma omp parallel num_threads(3)
  {
    a(1) += a(0);
#pragma omp parallel num_threads(2)
    for (int k = 0; k < 1000; ++k) a(2) += 1;
#pragma omp single nowait
    for (int k = 0; k < 50; ++k) {
#pragma omp task
      a(3) += 1;
    }
  }
}

void test() {
  omp_set_max_active_levels(2);
  for (const bool saves : {false, true}) {
    const auto check = [=](const char* what, std::vector<long> wanted, auto work) {
      const auto a = fresh<long>("a", Domain(4));
      try {
        work(a, [=] { if (!saves) throw std::runtime_error("stop"); });
      } catch (const std::exception&) {
      }
      compare(what, a.get(), [&](Index k) { return saves ? wanted[k] : 0; });
    };
    check("a step", {5, 15, 6000, 50}, [](auto a, auto end) { tarn::step([&] { use(a), end(); }); });
    check("a serial loop", {5, 30, 12000, 100}, [](auto a, auto end) {
      tarn::forall(Domain(2), [=](Index) { ++visits, use(a), end(); });
    });
    check("loops and inner steps", {3, 3, 3, 3}, [](auto a, auto end) {
      tarn::step([&] {
#pragma omp parallel num_threads(3)
        try {
          tarn::forall(a.domain(), [=](Index k) { a(k) += 1; });
          tarn::step([&] { a(0) += 100, throw 0; });
        } catch (int) {
        }
        end();
      });
    });
  }
}
""",
    "-fopenmp",
    may_be_serial=True,
)
