"""A body with 1 MiB of work space in a std::vector gets its workers killed if it also reads a remote element.

Promise: docs/guarantees.md, "Shipping or fetching never changes the output" and "Data beyond `--memory` changes time
only"; docs/program/loops.md tells bodies to keep scratch space in local variables, and the stack's error says "Keep
large data in a std::vector".
What happens: thousands of iterations are suspended at their read, each holding its vector. A plain loop needs 1 MiB.
Every worker grows past 1.2 GiB, and the loop fails with "its workers keep ending: ... killed for using more than 64 MiB".
The same body works if it reads before it allocates (the control). Even a read of its own element of a small array can do it.
On a shared cluster a worker has
only 256 MiB to spare, so far smaller vectors will do.
Expected: the sums.
How often: always.
Cause: worker/execute/thread_scheduler.cpp. has_room_to_wait and start_rows count parked stacks and awaited reads (up to
16,384 a thread), but not the heap memory that suspended iterations hold.
"""

# Open bug: expected to fail.

from _serial import build, starting
from rig import Cluster, undecided, verdict

SOURCE = r"""
[[gnu::noipa]] double ends_of(const std::vector<double>& series) { return series.front() + series.back(); }

void test() {
  constexpr Index cells = 1 << 24, stations = 30000, hours = 1 << 17;
  const auto height = fresh<double>("height", Domain(cells)), total = fresh<double>("total", Domain(stations));
  tarn::forall(height.domain(), [=](Index k) { height(k) = k; });
  tarn::forall(total.domain(), [=](Index k) {
#ifdef CONTROL
    const double first = height(k * 1037389 % cells);
    std::vector<double> series(hours, 1.0);
    series[0] = first;
#else
    std::vector<double> series(hours, 1.0);
    series[0] = height(k * 1037389 % cells);
#endif
    total(k) = ends_of(series);
  });
  compare("totals", total.get(), [](Index k) { return 1.0 + k * 1037389 % cells; });
}
"""
cluster = Cluster(3, "--threads", 1, "--memory", "64M")
if build("control", SOURCE, "-DCONTROL").returncode or build("subject", SOURCE).returncode:
    undecided("it does not compile")
done = cluster.run("./control", limit=45)
if not starting(done.stdout, "same"):
    undecided(f"the control failed: {done.stdout + done.stderr}")
done = cluster.run("./subject", limit=60)
killed = sum(
    log.read_text().count("was killed for using") for log in cluster.dir.glob("node-*/node.log")
)
verdict(
    bool(starting(done.stdout, "same")) and not killed,
    f"{killed} workers were killed. {done.stdout + done.stderr}",
)
