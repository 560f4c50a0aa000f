"""If a serial body writes the global that was passed to it, its argument keeps its value, or the loop fails and saves nothing."""

from _bodies import program
from rig import Cluster, undecided, verdict

built = program(
    r"""
#include <thread>
long next_id = 100;
void test(const std::string& how) {
  const auto a = fresh<long>("a", Domain{5});
  if (how.ends_with("thread")) std::thread([] { for (;;) sched_yield(); }).detach();
  const long copy = next_id;
  const long& given = how.starts_with("control") ? copy : next_id;
  try {
    tarn::forall(a.domain(), [=](Index k, long first) { a(k) = next_id++ - first; }, given);
  } catch (const tarn::VariablesChanged& error) {
    if (std::strstr(error.what(), "Pass a copy")) std::printf("refused ");
  }
  for (long value : a.get()) std::printf("%ld", value);
}
"""
)
cluster = Cluster(3)


def saved(kind):
    return {
        "alone": cluster.run(built, kind).stdout,
        "beside a thread": cluster.run(built, kind + " thread").stdout,
        "TARN_SERIAL": cluster.run(built, kind, env={"TARN_SERIAL": "1"}).stdout,
        "TARN_DEBUG": cluster.run(built, kind, env={"TARN_DEBUG": "1"}).stdout,
    }


if set((control := saved("control")).values()) != {"01234"}:
    undecided(f"with a copy as the argument: {control}")
got = saved("variable")
verdict(set(got.values()) <= {"01234", "refused 00000"}, f"the loop saved {got}")
