"""A body's assignment to `program_invocation_name` or the like reaches later iterations and `main`."""

from _bodies import account, program
from rig import Cluster, verdict

built = program(
    r"""
#include <error.h>
#include <cerrno>
char first[] = "first", second[] = "second";
long calls = 0;
void speak() {}
void test(const std::string&) {
  const long renamed = tarn::reduce(Domain{5000}, tarn::sum, [](Index k) {
    if (k == 1000) program_invocation_name = first;
    return long{program_invocation_name == first};
  });
  tarn::forall(Domain{10}, [](Index) { ++calls, program_invocation_short_name = second; });
  const auto a = fresh<long>("a", Domain{1});
  tarn::on(a(0), [] { error_print_progname = speak; });
  std::printf("%ld %s %s %ld %d", renamed, program_invocation_name, program_invocation_short_name, calls, error_print_progname == speak);
}
"""
)
done = Cluster(3).run(built)
verdict(done.stdout == "4000 first second 10 1", account(done))
