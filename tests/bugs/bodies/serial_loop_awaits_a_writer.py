"""A serial body may wait for a thread's loop or step, and an exclusive step for a thread that runs a serial loop.

That thread's lone write is refused, as it may be the body's. If its step changes what the body has read, the loop fails and writes nothing.
"""

from rig import Cluster, program, verdict

job = program(
    r"""
#include <cstdio>
#include <future>
#include <thread>
#include <tarn/tarn.hpp>
int visits;
std::promise<void> asked, answered;
int main(int, char** words) {
  const std::string kind = words[1];
  const auto a = tarn::create<long>(kind, tarn::Domain(4)), out = tarn::create<long>(kind + "_out", tarn::Domain(1));
  if (kind == "step") {
    const auto loop = [=] { tarn::forall(tarn::Domain(2), [=](tarn::Index) { out(0) += ++visits; }); };
    tarn::step(tarn::exclusive(a), [&] { a(0) = 1, std::async(std::launch::async, loop).get(); });
  } else try {
    const std::jthread writer([&] {
      asked.get_future().wait();
      if (kind == "loop") tarn::forall(a.domain(), [=](tarn::Index k) { a(k) = 1; });
      else if (kind != "lone") tarn::step([=] { a(0) = 1; });
      else try { a(0) = 1; } catch (const tarn::Error&) { std::printf("refused "); }
      answered.set_value();
    });
    tarn::forall(tarn::Domain(1), [=, reads = kind == "reader"](tarn::Index) {
      out(0) = ++visits + (reads ? +a(0) : 0);
      asked.set_value(), answered.get_future().wait();
    });
  } catch (const tarn::VariablesChanged& error) {
    std::printf("%s ", std::strstr(error.what(), "without its locks") ? "failed" : error.what());
  }
  std::printf("%d %ld %ld", visits, +a(0), +out(0));
}
"""
)
cluster = Cluster()
wanted = {
    "lone": "refused 1 0 1",
    "body": "1 1 1",
    "loop": "1 1 1",
    "reader": "failed 1 1 0",
    "step": "2 1 3",
}
got = {kind: cluster.run(job, kind, limit=60).stdout for kind in wanted}
verdict(got == wanted, str(got))
