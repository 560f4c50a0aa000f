"""Teams that Tarn makes in the caller are unseen: a forked child can run a region, and members' destructors run."""

from _serial import check

check(
    r"""
#include <omp.h>
#include <sys/wait.h>
#include <unistd.h>
#include <atomic>
std::atomic<long> total;
struct Tally { long count = 0; ~Tally() { total += count; } };
thread_local Tally tally;
void count_in_team(Index) {
#pragma omp parallel for
  for (int n = 0; n < 8; ++n) ++tally.count;
}
void test() {
  compare("threads", omp_get_max_threads(), 4);
#ifndef CONTROL
  tarn::forall(Domain(4), [](Index) {});
#endif
  if (fork() == 0) alarm(10), count_in_team(0), _exit(0);
  int status = -1;
  wait(&status);
  compare("the forked child's status", status, 0);
#ifdef CONTROL
  for (Index k = 0; k < 4; ++k) count_in_team(k);
#else
  tarn::forall(Domain(4), [](Index k) { count_in_team(k); });
#endif
  omp_pause_resource_all(omp_pause_hard);  // Ends the team's threads.
  compare("the tallies", total + tally.count, 32);
}
""",
    "-fopenmp",
    may_refuse=False,
    env={"OMP_NUM_THREADS": "4", "OMP_WAIT_POLICY": "passive"},
)
