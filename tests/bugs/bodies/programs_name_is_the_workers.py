"""A body finds the program's name in `program_invocation_name`, and error(3) and warn(3) print it."""

from _serial import build
from rig import Cluster, undecided, verdict

SOURCE = r"""
#include <err.h>
#include <error.h>
#include <cerrno>

void say() {
  tarn::forall(Domain(1), [](Index) {
    std::fprintf(stderr, "%s %s\n", program_invocation_name, program_invocation_short_name);
    error(0, 0, "said");
    warnx("said");
  });
}

void test() {
  say();
  static char name[] = "a/b";
  program_invocation_name = name;
  program_invocation_short_name = name + 2;
  say();
  error_print_progname = [] { std::fputs("mine> ", stderr); };
  say();
}
"""
WANTED = [
    *("./subject subject", "./subject: said", "subject: said"),
    *("a/b b", "a/b: said", "b: said"),
    *("a/b b", "mine> said", "b: said"),
]
if (built := build("subject", SOURCE)).returncode:
    undecided(f"it does not compile: {built.stderr[-300:]}")
done = Cluster(3).run("./subject")
said = [line for line in done.stderr.splitlines() if not line.startswith("tarn: ")]
verdict(said == WANTED, done.stdout + done.stderr)
