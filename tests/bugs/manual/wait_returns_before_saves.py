"""wait() covers the steps before its own, also if that one was skipped."""

from rig import Cluster, program, undecided, verdict

exe = program(
    r"""
#include <csignal>
#include <cstdio>
#include <string>
#include <tarn/tarn.hpp>
using tarn::Index;
int main(int, char** words) {
  const std::string job = words[1], mode = words[2];
  if (mode == "show") {
    const auto a = tarn::open<double, 2>(job);
    for (Index day = 0; day < 3; ++day) std::printf("%d", a(day, 5) >= 1);
    return 0;
  }
  const auto a = tarn::create<double>(job, tarn::Domain{3, 4'000'000});
  const auto advance = [&](int day) {
    return tarn::step_async(tarn::named(job + std::to_string(day)), [&] {
      tarn::forall(tarn::Domain{4'000'000}, [=](Index k) { a(day, k) = 1 + tarn::Random(day, k).uniform(); });
    });
  };
  if (mode == "fill-in") advance(2).wait();
  tarn::Saving saving;
  for (int day = 0; day < 3; ++day) saving = advance(day);
  saving.wait();
  std::puts("all saved");
  std::fflush(stdout);
  std::raise(SIGKILL);
}
"""
)
cluster = Cluster(3, "--threads", 1, "--memory", "1G")


def days_kept(job: str, mode: str) -> str:
    done = cluster.run(exe, job, mode)
    if "all saved" not in done.stdout:
        undecided(f"the job failed: {done.stderr[-200:]}")
    return cluster.run(exe, job, "show").stdout


if (control := days_kept("control", "new")) != "111":
    undecided(f"the control kept {control}")
kept = [days_kept(f"job-{k}/", "fill-in") for k in range(3)]
verdict(
    kept == ["111"] * 3,
    f"after wait() had returned, three jobs had these of their three days: {kept}",
)
