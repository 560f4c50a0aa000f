"""A body sees the program's process in a routine that only a pointer leads to, with no unwind tables and no function's symbol."""

# Open bug: expected to fail.

from _bodies import account, program
from rig import Cluster, verdict

built = program(
    r"""
extern "C" long nameless();
asm(".pushsection .text; nameless: mov $39,%eax; syscall; ret; .popsection");
long (*volatile routine)() = nameless;
void test(const std::string&) {
  std::printf("%d", tarn::reduce(Domain{1}, tarn::sum, [](Index) { return routine(); }) == getpid());
}
"""
)
done = Cluster(3).run(built)
verdict(done.stdout == "1", account(done))
