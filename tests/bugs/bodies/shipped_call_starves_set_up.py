"""A loop ends if a shipped call needs, in order to end, a global that an earlier iteration has yet to set."""

from _serial import check

check(
    r"""
double time_step;

double count_steps() {
  int count = 0;
  for (double time = 0; time < 1; time += time_step) ++count;
  return count;
}

void test() {
  constexpr Index n = 300000;
  const auto speed = fresh<double>("speed", Domain(n)), steps = fresh<double>("steps", Domain(n));
  speed.put(std::vector(n, 4.0));
  tarn::forall(speed.domain(), [=](Index k) {
#ifdef CONTROL
    if (k == 1) time_step = 1 / speed(0);
#else
    if (k == 1) time_step = 1 / tarn::on(speed(n - 1), [=] { return usleep(500'000), +speed(n - 1); });
#endif
    if (k == n / 2) steps(k) = tarn::on(speed(0), [] { return count_steps(); });
  });
  compare("steps", +steps(n / 2), 4);
}
""",
    "-include",
    "unistd.h",
    may_refuse=False,
    limit=120,
    core_limit=20,
    env={"TARN_POLICY": "ship"},
)
