"""A serial loop of any form is whole or nothing, also beside other threads. In the program, a crash fails only the loop."""

from _bodies import POOL, account, program
from rig import Cluster, verdict

built = program(
    POOL
    + r"""
#include <atomic>
long count;
std::vector<Index> seen;
std::atomic<long> ticks, tickets;
std::mutex guard;
void visit(Index k, Index bad) {
  ++count, seen.push_back(k);
  if (k == bad) std::abort();
}
int recurse(volatile int* depth) { volatile int next = *depth + 1; return next < 0 ? 0 : recurse(&next) + next; }
bool fails(const std::function<void()>& work) {
  try { return work(), false; } catch (const tarn::Error&) { return true; } catch (const tarn::VariablesChanged&) { return true; }
}
#define EXPECT(...) if (!(__VA_ARGS__)) std::printf("line %d; ", __LINE__)

void test(const std::string&) {
  const auto a = fresh<long>("a", Domain{10}), sums = fresh<long>("sums", Domain{1});
  const std::vector<std::function<void(Index)>> forms{
      [=](Index bad) { tarn::forall(a.domain(), [=](Index k) { visit(k, bad), a(k) = 0; }); },
      [=](Index bad) { tarn::reduce(a.domain(), tarn::sum, [=](Index k) { return visit(k, bad), 1; }); },
      [=](Index bad) { tarn::reduce(Domain{1, 10}, tarn::along(sums, 1), tarn::sum, [=](Index, Index k) { return visit(k, bad), 1L; }); },
      [=](Index bad) { tarn::stencil(a, tarn::Stencil<1>(1, {tarn::Edge::wrap}), [=](auto u) { return visit(count % 10, bad), u(0); }); },
      [=](Index bad) { tarn::on(a(0), [=] { for (Index k = 0; k < 10; ++k) visit(k, bad); }); }};
  const auto try_forms = [&] {
    for (const auto& form : forms) {
      count = 0, seen.clear();
      form(-1);
      EXPECT(fails([&] { form(7); }));
      form(-1);
      EXPECT(count == 20 && seen.size() == 20);
    }
  };
  try_forms();
  tarn::step(try_forms);
  tarn::step([=] {  // A loop that ran in parallel is replayed so, though its body has since become serial.
    for (const bool counts : {false, true})
      tarn::forall(a.domain(), [=](Index k) { a(k) = access("/dev/null", R_OK) + (counts ? 0 * ++count : 0); });
  });
  {
    const std::jthread busy([](std::stop_token stop) { while (!stop.stop_requested()) ++ticks, usleep(100); });
    try_forms();
  }
  {  // Variables that the body shares with a thread lose no update.
    std::atomic<long> others = 0;
    count = 0;
    std::jthread rival([&](std::stop_token stop) {
      for (; !stop.stop_requested(); usleep(20'000)) ++tickets, guard.lock(), ++count, guard.unlock(), ++others;
    });
    for (int round = 0; round < 20; ++round) {
      tarn::forall(Domain{256}, [=](Index) { a(0) = ++tickets; });
      tarn::forall(Domain{256}, [=](Index) { const std::lock_guard lock(guard); a(0) = 0 * ++count; });
    }
    rival = {};
    EXPECT(tickets == 20 * 256 + others && count == tickets);
  }

  // Only the program itself can run a body that calls srand.
  for (int kind = 0; kind < 6; ++kind) {
    EXPECT(fails([=] {
      tarn::forall(a.domain(), [=](Index k) {
        a(k) = ++count, std::srand(1);
        volatile int zero = 0;
        if (k < 7) return;
        if (kind == 0) std::exit(0);
        assert(kind != 1);
        if (kind == 2) a(k) = 100 / zero;
        if (kind == 3) *reinterpret_cast<volatile int*>(long{zero}) = 1;
        if (kind == 4) recurse(&zero);
        if (kind == 5) [&]() noexcept { a(-1) = 1; }();
      });
    }));
  }
  EXPECT(a.get() == std::vector<long>(10));

  pool = new Pool;
  tarn::step([=] {
    a(0) = 5;
    EXPECT(fails([=] { tarn::forall(Domain{2}, [=](Index) { submit([=] { count = a(0); }); }); }));
    EXPECT(fails([=] { tarn::forall(Domain{2}, [=](Index) { submit([=] { sums.put(std::vector{99L}); }); }); }));
    tarn::forall(Domain{2}, [=](Index) { submit([=] { count = sums(0); }); });
  });
  EXPECT(count == 10);
  std::printf("done");
}
"""
)
done = Cluster(3, "--threads", 2, "--memory", "256M").run(built, limit=360)
verdict(done.stdout == "done", account(done) + done.stderr[-300:])
