"""However a step looks at a loop's values, a replay that gives others is never saved beside what it saw.

Each form fills an array, looks at it, stores what it saw, and is then replayed for a late temporary, a caught error or
lost workers. If the body repeats itself, the step must be saved. If it reads a clock, the step must throw Conflict and
save nothing, unless it never looked.
"""

import signal

from rig import Cluster, program, signal_each, undecided, verdict

built = program(
    r"""
#include <tarn/tarn.hpp>
#include <chrono>
#include <cstdio>
#include <map>
#include <numeric>
using tarn::Index;
bool is_noisy = false;
long running = 0;
struct Padded { char mark; long sum; };

long draw(Index k) {
  const long now = std::chrono::steady_clock::now().time_since_epoch().count();
  return static_cast<long>(tarn::Random(is_noisy ? now : 0, k).uniform() * 1e9);
}

int main(int, char** words) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const std::string cause = words[1];
  constexpr Index kSize = 1100;  // The last block has padding.
  const auto line = tarn::Domain{kSize}.distributed(tarn::Distribution::block, {250});
  const auto noise = tarn::create<long>(cause + "/noise", line), copy = tarn::create<long>(cause + "/copy", line);
  const auto seen = tarn::create<long>(cause + "/seen", tarn::Domain{1});
  const auto fill = [=] { tarn::forall(line, [=](Index k) { noise(k) = draw(k); }); };
  const auto sum_of = [](const std::vector<long>& values) { return std::accumulate(values.begin(), values.end(), 0L); };
  const auto total = [=](auto array) { return tarn::reduce(line, tarn::sum, [=](Index k) { return +array(k); }); };
  const std::map<std::string, std::function<long()>> forms{
      {"reduce", [&] { return fill(), total(noise); }},
      {"box", [&] { return fill(), sum_of(noise.get()); }},
      {"elements", [&] { long sum = (fill(), 0); for (Index k = 0; k < kSize; ++k) sum += noise(k); return sum; }},
      {"collect", [&] { return fill(), sum_of(tarn::collect(line, [=](Index k) { return +noise(k); })); }},
      {"operator", [&] { return fill(), tarn::reduce(line, std::plus<long>(), [=](Index k) { return +noise(k); }); }},
      {"on", [&] { return fill(), tarn::on(noise(0), [=] { long sum = 0; for (Index k = 0; k < kSize; ++k) sum += noise(k); return sum; }); }},
      {"copy", [&] { return fill(), tarn::forall(line, [=](Index k) { copy(k) = noise(k); }), total(copy); }},
      {"deferred", [&] { long sum = 0; tarn::step(tarn::deferred, [&] { fill(); sum = total(noise); }); return sum; }},
      {"serial", [&] { return running = 0, fill(), tarn::forall(line, [=](Index k) { running += noise(k); }), running; }},
      {"writing_reduce", [&] { return tarn::reduce(line, tarn::sum, [=](Index k) { const long x = draw(k); noise(k) += x; return x; }); }},
      {"writing_collect", [&] { return sum_of(tarn::collect(line, [=](Index k) { const long x = draw(k); noise(k) += x; return x; })); }},
      {"writing_convoy", [&] {
         long sum = 0;
         tarn::step(tarn::deferred, [&] {
           tarn::forall(line, [=](Index k) { copy(k) = k; });
           sum = tarn::reduce(line, tarn::sum, [=](Index k) { const long x = draw(k); noise(k) += x; return x; });
         });
         return sum; }},
      {"writing_on", [&] { return tarn::on(noise(0), [=] { const long x = draw(0); noise(7) += x; return Padded{'a', x}; }).sum; }},
      {"inner_step", [&] {
         long sum = (fill(), 0);
         try { tarn::step([&] { tarn::forall(line, [=](Index k) { copy(k) = noise(k); }); sum = total(copy); throw 1; }); } catch (int) {}
         return sum; }},
      {"error", [&] {
         fill();
         try {
           tarn::on(noise(0), [=] { long sum = 0; for (Index k = 0; k < kSize; ++k) sum += noise(k); throw std::runtime_error("=" + std::to_string(sum)); });
         } catch (const tarn::Error& error) { return std::atol(std::strchr(error.what(), '=') + 1); }
         return -1L; }},
      {"unseen", [&] { return fill(), 0L; }}};
  for (const auto& [name, form] : forms) {
    for (const bool noisy : {false, true}) {
      is_noisy = noisy;
      noise.put(std::vector<long>(kSize)), seen(0) = 0;
      const char* end = "saved";
      try {
        tarn::step([&] {
          seen(0) = form();
          if (cause == "kill") std::puts("kill"), std::getchar();
          if (cause == "temporary") tarn::temporary<long>(tarn::Domain{4}).get();
          if (cause == "error")
            try { tarn::forall(tarn::Domain{1}, [](Index) { throw 1; }); } catch (const tarn::Error&) {}
        });
      } catch (const tarn::Conflict&) { end = "conflict"; }
      catch (const tarn::VariablesChanged&) { end = name == "serial" ? "conflict" : "changed"; }
      const long sum = sum_of(noise.get());
      std::printf("%s %d %s %s\n", name.c_str(), noisy, end, sum == 0 && seen(0) == 0 ? "nothing" : sum == seen(0) ? "alike" : "unlike");
    }
  }
}
"""
)
cluster, wrong, count = Cluster(3, "--threads", 2, "--memory", "256M"), [], 0
for cause in "temporary", "error", "kill":
    child = cluster.start(built, cause)
    for line in child.stdout:
        if line == "kill\n":
            signal_each(cluster.workers(), signal.SIGKILL)
            print(file=child.stdin, flush=True)
            continue
        form, is_noisy, *end = line.split()
        count += 1
        allowed = [["saved", "alike"]] + [["conflict", "nothing"]] * int(is_noisy)
        if end not in ([["saved", "unlike"]] if form == "unseen" else allowed):
            wrong.append(f"{cause}: {line.strip()}")
    if child.wait():
        undecided(child.stderr.read()[-300:])
verdict(not wrong and count == 96, f"{len(wrong)} of {count} steps ended wrongly: {wrong}")
