"""A serial loop may read more than its program's memory limit, as a batch job has one.

It needs the right to make a mount namespace, in which the program is shown a limit of 256 MiB.
"""

from rig import Cluster, program, undecided, verdict

job = program(
    r"""
#include <sys/resource.h>
#include <cstdio>
#include <tarn/tarn.hpp>
long visits;
int main() {
  const auto large = tarn::create<long>("large", tarn::Domain(60'000'000)), ones = tarn::create<long>("ones", tarn::Domain(64));
  ones.put(std::vector<long>(64, 1));
  const long total = tarn::reduce(large.domain(), tarn::sum, [=](tarn::Index k) { return large(k) + ones(++visits % 64); });
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  std::printf("%ld %ld", total, usage.ru_maxrss >> 10);
}
"""
)
SHOW_LIMIT = """
mount -t tmpfs none /sys/fs/cgroup || exit
echo $((256 << 20)) >/sys/fs/cgroup/memory.max
exec "$0"
"""
done = Cluster().run("unshare", "-m", "sh", "-c", SHOW_LIMIT, job)
total, mebibytes = done.stdout.split() or undecided(done.stderr[-300:])
verdict(total == "60000000" and int(mebibytes) < 256, f"it gave {total}, in {mebibytes} MiB")
