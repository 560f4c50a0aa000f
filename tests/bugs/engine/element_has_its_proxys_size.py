"""`sizeof` an element is that of its value."""

# Open bug: expected to fail.

from _bodies import account, program
from rig import Cluster, verdict

built = program(
    r"""
void test(const std::string&) {
  const auto a = fresh<float>("a", Domain{1});
  std::printf("%zu", sizeof a(0));
}
"""
)
done = Cluster(3).run(built)
verdict(done.stdout == "4", account(done))
