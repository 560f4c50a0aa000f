// Gives each node as many blocks as a real machine holds, of 1 KiB each.
#include <thread>

#include "bench.hpp"
#include "support/samples.hpp"

namespace tarn::testing {
namespace {

using namespace std::chrono_literals;

constexpr Index kBlockElements = 128;

// Meanwhile another thread writes to each group in turn.
void time_beside_writes(const Bench& bench, const std::string& what, const Array<Index, 1>& probe,
                        const std::function<void()>& work) {
  std::vector<double> milliseconds;
  std::jthread writer([&](const std::stop_token& stop) {
    for (Index k = 0; !stop.stop_requested(); ++k, std::this_thread::sleep_for(10ms))
      milliseconds.push_back(milliseconds_of([&] { probe(k % probe.domain().size()) = k; }));
  });
  bench.time(what, work);
  writer = {};
  std::ranges::sort(milliseconds);
  fmt::print("  a write to another array: median {:.0f} ms, p99 {:.0f}, slowest {:.0f}\n",
             milliseconds[milliseconds.size() / 2], milliseconds[milliseconds.size() * 99 / 100],
             milliseconds.back());
}

}  // namespace

void many_blocks(const Bench& bench) {
  const Domain line{bench.blocks * bench.nodes / 3 * kBlockElements};
  const auto a = fresh("many", line.distributed(Distribution::block, {kBlockElements}));
  const auto probe =
      fresh<Index>("probe", Domain{2 * bench.nodes}.distributed(Distribution::block, {1}));
  const auto rewrite = [&] {
    forall(a.domain(), [=](Index i) { a(i) = a(i) + static_cast<double>(i); });
    std::this_thread::sleep_for(5s);  // For the old versions to be collected.
  };
  time_beside_writes(bench, "writing every block, and 5 s more", probe, rewrite);
  time_beside_writes(bench, "writing them again, and 5 s more", probe, rewrite);
  time_beside_writes(bench, "copying them", probe, [] { tarn::copy("many", "copy"); });
  tarn::remove_now("copy");
  time_beside_writes(bench, "tagging them", probe, [] { tarn::create_tag("many", "tag"); });
  time_beside_writes(bench, "removing and undeleting the tag", probe, [] {
    tarn::remove("many@tag");
    tarn::undelete("many@tag");
  });
  require(tarn::open<double, 1>("many@tag")(line.size() - 1) == a(line.size() - 1), "tagging");
  tarn::remove_now("many@tag");
  bench.cluster->kill(0);
  fmt::print("a restarted node is up after {:.1f} s\n",
             milliseconds_of([&] { bench.cluster->restart(); }) / 1000);
  require(a(line.size() - 1) == 2 * static_cast<double>(line.size() - 1), "rewriting");
  for (const char* name : {"many", "probe"}) tarn::remove(name);
}

}  // namespace tarn::testing
