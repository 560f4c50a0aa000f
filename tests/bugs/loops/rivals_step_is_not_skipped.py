"""A named step that a rival has saved meanwhile returns false, though the rival's writes conflict with it.

Promise: docs/program/steps.md, "`step` returns false if the name had been saved".
"""

from rig import Cluster, program, verdict

job = program(
    r"""
#include <future>
#include <iostream>
#include <thread>
#include <tarn/tarn.hpp>
using tarn::Index;
int main() {
  const auto a = tarn::create<long>("a", tarn::Domain(64).distributed(tarn::Distribution::block, {4}));
  const auto add = [=] { tarn::forall(a.domain(), [=](Index k) { a(k) = a(k) + 1; }); };
  const auto rival = [=](std::string name) { std::thread([=] { tarn::step(tarn::named(name), add); }).join(); };
  const auto tell = [](auto step) {
    try { std::cout << step(); } catch (const tarn::Conflict&) { std::cout << "C"; }
  };
  tell([&] { return tarn::step(tarn::named("plain"), [&] { add(), rival("plain"); }); });
  // A new array makes it take a new snapshot, so the conflict shows within the closure.
  tell([&] {
    return tarn::step(tarn::named("inside"), [&] { add(), rival("inside"), tarn::create<long>("b", a.domain()), tarn::open<long, 1>("b")(0) = 1, add(); });
  });
  for (const std::string round : {"1", "2", "3"}) {
    tell([&] {
      tarn::step_async(tarn::named("first" + round), [&] { add(), rival("first" + round); });
      return tarn::step_async(tarn::named("second" + round), [&] { rival("second" + round), add(); }).wait();
    });
  }
  tell([&] { return tarn::step(tarn::named("own"), [&] { add(), rival("other"); }); });
  // The failure of an earlier step is not hidden by the skip of the one in which it is thrown.
  tell([&] {
    std::promise<tarn::Saving> saving;
    const std::jthread other([&](const std::stop_token& stop) {
      saving.set_value(tarn::step_async([&] { add(), rival("third"); }));
      while (!stop.stop_requested()) std::this_thread::sleep_for(std::chrono::milliseconds(1));
    });
    const tarn::Saving lost = saving.get_future().get();
    return tarn::step(tarn::named("fourth"), [&] { rival("fourth"), lost.wait(); });
  });
  std::cout << " " << a(63);
}
"""
)
done = Cluster(4).run(job)
verdict(done.stdout == "00000CC 11", done.stdout + done.stderr[-300:])
