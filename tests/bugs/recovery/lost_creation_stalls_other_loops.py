"""After an accepted loss has taken one array's creation, a running job's loops on its other arrays go on at once."""

import subprocess

from _nodes import accept_arrays, kill, lose_disk, settle, status, until
from rig import Cluster, program, undecided, verdict

job = program(
    r"""
#include <cstdio>
#include <tarn/tarn.hpp>
using namespace tarn;
void wait() { std::puts(""), std::fflush(stdout), std::getchar(); }
void attempt(const char* what, const std::function<void()>& work) {
  try { work(), std::printf("%s works. ", what); } catch (const Error& error) { std::printf("%s FAILS: %.90s. ", what, error.what()); }
}
int main(int, char** words) {
  const std::string me = words[1];
  const auto field = create<long>(me + "/field", Domain(64));
  const auto sweep = [](const Array<long, 1>& a) { forall(a.domain(), [=](Index k) { a(k) += 1; }); };
  sweep(field), wait();
  if (me == "job") sweep(create<long>("scratch", Domain(64)));
  wait();
  attempt("an element", [&] { field(0) += 1; });
  attempt("a loop on the accepted array", [&] { sweep(field); });
  attempt("a step", [&] { step([&] { field(0) += 1, field(1) += 1; }); });
  tarn::remove("scratch");
  attempt("a loop on a new array", [&] { sweep(create<long>(me + "/new", Domain(64))); });
}"""
)
cluster = Cluster(3)


def lose():
    """Node 0, which led the catalog, has been down since `kill`. The other two lose their disks."""
    lose_disk(cluster, 1, 2)
    cluster.tarn("up", "--dir", cluster.dir, "--only", 0, 1, 2, limit=8)
    if not until(
        lambda: cluster.tarn("recover", "--yes", "--accept-loss").returncode == 0
        and status(cluster)["serving"],
        60,
        1,
    ):
        undecided("the loss could not be accepted")
    accept_arrays(cluster), settle(cluster)


jobs = [cluster.start(job, name, env={"TARN_CLASS": "reserved"}) for name in ("control", "job")]
[running.stdout.readline() for running in jobs]
settle(cluster), kill(cluster, 0)
for running in jobs:
    running.stdin.write("\n"), running.stdin.flush(), running.stdout.readline()
lose()
if (control := jobs[0].communicate("\n", timeout=30)[0]).count("works") != 4:
    undecided(f"the control: {control}")
try:
    said = jobs[1].communicate("\n", timeout=45)[0]
except subprocess.TimeoutExpired as late:
    said = f"45 s after the cluster was whole, the job still waits: {(late.stderr or b'').decode()[-250:]}"
verdict(said.count("works") == 4, said)
