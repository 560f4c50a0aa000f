"""A `step_async` that has seen a state which never existed throws `Conflict`, and not an error about that state.

Step 1 sets `ready`. While it is being saved, somebody stores a valid `place`, and still finds `ready` unset. Step 2 uses
`place` only if `ready` is set, so in no serial order can it be out of bounds.
"""

from rig import Cluster, program, undecided, verdict

SOURCE = r"""
#include <cstdio>
#include <thread>
#include <tarn/tarn.hpp>
using tarn::Index;

int main(int, char** words) {
  const bool overlaps = atoi(words[1]);
  constexpr Index kSize = 3 << 20;
  const auto field = tarn::create<double>("field", tarn::Domain{kSize});
  const auto ready = tarn::create<int>("ready", tarn::Domain{1}), place = tarn::create<int>("place", tarn::Domain{1});
  for (int trial = 1; trial <= 8; ++trial) {
    ready(0) = 0, place(0) = -1;
    tarn::step_async([&] {
      tarn::forall(field.domain(), [=](Index k) { field(k) = tarn::Random(trial, k).uniform(); });  // So that the save takes a moment.
      ready(0) = 1;
    });
    bool came_first = false;
    std::thread other([&] {
      std::this_thread::sleep_for(std::chrono::milliseconds(8));
      place(0) = 5;
      came_first = ready(0) == 0;
    });
    const auto second = [&] {
      tarn::forall(tarn::Domain{1}, [=](Index) { if (ready(0) == 1) field(+place(0)) += 1; });
    };
    const char* end = "saved";
    try {
      overlaps ? void(tarn::step_async(second).wait()) : tarn::step(second);
    } catch (const tarn::Conflict&) {
      end = "conflict";
    } catch (const tarn::Error& error) {
      end = std::strstr(error.what(), "out of bounds") ? "bounds" : "other";
    }
    other.join();
    if (came_first) std::puts(end);
  }
  for (const char* name : {"field", "ready", "place"}) tarn::remove_now(name);
}
"""

built, cluster = program(SOURCE), Cluster(3, "--threads", 1, "--memory", "512M")


def ends(overlaps: int) -> list[str]:
    done = cluster.run(built, overlaps)
    if done.returncode or not done.stdout:
        undecided(
            f"the program ended with {done.returncode}, or the other write never came first: {done.stderr[-300:]}"
        )
    return done.stdout.split()


control, tried = ends(0), ends(1)
if "bounds" in control:
    undecided(f"the control gave {control}")
verdict(
    "bounds" not in tried,
    f"{tried.count('bounds')} of {len(tried)} overlapped steps failed on a state that never was, and 0 of {len(control)} plain ones",
)
