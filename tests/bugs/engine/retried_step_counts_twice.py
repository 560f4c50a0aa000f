"""However a loop or step fails, it is a `tarn::Error` or "not applied" only if its bodies changed no variable."""

from _bodies import account, program
from rig import Cluster, verdict

built = program(
    r"""
#include <omp.h>
#include <thread>
using Array = tarn::Array<long, 1>;
long days = 0;
thread_local long visits = 0;
std::FILE* notes = nullptr;

// It must throw VariablesChanged, with that error nested, if and only if a variable has changed.
template <class Nested = tarn::Error>
void expect(const char* what, bool changes, const std::function<void()>& work) {
  days = visits = 0;
  std::string thrown = "nothing";
  try {
    work();
  } catch (const Nested&) {
    thrown = "Error";
  } catch (const tarn::VariablesChanged& error) {
    try { error.rethrow_nested(); } catch (const Nested&) { thrown = "changed"; }
  }
  if (thrown != (changes ? "changed" : "Error") || (days + visits > 0) != changes)
    std::printf("%s: %s after %ld; ", what, thrown.c_str(), days + visits);
}

void in_team(const std::function<void()>& work) {
#pragma omp parallel num_threads(2)
  if (omp_get_thread_num() == 1) work();
}

long in_program() {
  std::fprintf(notes, "%ld", ++days);
  throw std::runtime_error("a missing value");
}

void test(const std::string&) {
  notes = std::tmpfile();
  const Array a = fresh<long>("a", Domain{10}), rivals = fresh<long>("rivals", Domain{1});
  const auto count = [=] { tarn::forall(a.domain(), [=](Index k) { a(k) = ++days; }); };
  const auto fail = [=] { tarn::forall(a.domain(), [=](Index k) { a(k + 1) = 1; }); };
  const auto lose = [=] {
    a(0) = rivals(0) + 1;
    std::thread([=] { rivals(0) += 1; }).join();
  };
  using tarn::Conflict;

  expect("on a worker", false, [=] { tarn::forall(a.domain(), [=](Index k) { a(k + 1) = ++days; }); });
  expect("reduce", true, [=] { tarn::reduce(a.domain(), tarn::sum, [](Index) { return in_program(); }); });
  expect("collect", true, [=] { tarn::collect(a.domain(), [](Index) { return in_program(); }); });
  expect("on", true, [=] { tarn::on(a(0), [] { return in_program(); }); });
  expect("stencil", true, [=] { tarn::stencil(a, tarn::Stencil<1>(1, {tarn::Edge::wrap}), [](auto) { return in_program(); }); });
  expect("along", true, [=] { tarn::reduce(Domain{10, 2}, tarn::along(a, 1), tarn::sum, [](Index, Index) { return in_program(); }); });

  expect<Conflict>("parallel", false, [=] { tarn::step([=] { tarn::forall(a.domain(), [=](Index k) { a(k) = k; }), lose(); }); });
  expect<Conflict>("serial, with no variable", false, [=] {
    tarn::step([=] { tarn::forall(a.domain(), [=](Index k) { a(k) = std::stod(std::to_string(k)); }), lose(); });
  });
  expect<Conflict>("conflict", true, [=] { tarn::step([=] { count(), lose(); }); });
  expect<Conflict>("thread_local", true, [=] { tarn::step([=] { tarn::forall(a.domain(), [=](Index k) { a(k) = ++visits; }), lose(); }); });
  expect("a later loop", true, [=] { tarn::step([=] { count(), fail(); }); });
  expect("a later element", true, [=] { tarn::step([=] { count(), a(10) = 1; }); });
  expect("deferred", true, [=] { tarn::step(tarn::deferred, [=] { tarn::step(count), fail(); }); });
  tarn::step([=] {
    count();
    expect("a loop after it", false, fail);
    expect("an inner step after it", false, [=] { tarn::step(fail); });
    expect("an inner step", true, [=] { tarn::step([=] { count(), fail(); }); });
  });

  const tarn::Saving saving = tarn::step_async([=] { count(), lose(); });
  for (int time = 0; time < 2; ++time) expect<Conflict>("wait", true, [&] { days = 1, saving.wait(); });
  expect<Conflict>("the next call", true, [=] { tarn::step_async([=] { count(), lose(); }), a.get(); });
  expect("its closure", true, [=] { tarn::step_async([=] { count(), fail(); }); });

  expect<Conflict>("named", true, [=] { tarn::step(tarn::named("day"), [=] { count(), lose(); }); });
  expect("its name", true, [] { days = 1, tarn::settle("day"); });
  expect<Conflict>("its next try", false, [=] { tarn::step(tarn::named("day"), lose); });
  if (tarn::settle("day") || !tarn::step(tarn::named("day"), count) || !tarn::settle("day")) std::printf("settled wrongly; ");

  tarn::create<long>("record", Domain{1}.growing());
  expect<Conflict>("extend", true, [=] {
    tarn::extend<long, 1>("record", 1, [=](const Array&, Index) {
      count();
      std::thread([] { tarn::extend<long, 1>("record", 1, [](const Array&, Index) {}); }).join();
    });
  });

  expect<Conflict>("a team", true, [=] {
    tarn::step([=] {
      in_team(count);
      lose();
    });
  });
  std::printf("done");
}
""",
    "-fopenmp",
)
done = Cluster(3).run(built)
verdict(done.stdout == "done", account(done) + done.stderr[-300:] * (done.returncode != 0))
