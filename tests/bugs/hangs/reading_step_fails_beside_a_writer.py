"""On full disks, a step that only reads keeps its snapshot against a writer of its user and class."""

from _bodies import program
from rig import Cluster, undecided, verdict

built = program(
    r"""
void test(const std::string& how) {
  if (how == "make") fresh<double>("field", Domain{1 << 22});
  const auto field = tarn::open<double, 1>("field");
  const auto fill = [](auto array, int seed) { tarn::forall(array.domain(), [=](Index k) { array(k) = tarn::Random(seed, k).normal(); }); };
  try {
    if (how == "make") fill(field, 0);
    if (how == "write") for (int day = 1; day < 3; ++day) fill(field, day), std::puts("written"), sleep(7);
    if (how == "read")
      tarn::step([&] {
        const auto sum = [&] { return tarn::reduce(field.domain(), tarn::sum, [=](Index k) { return field(k); }); };
        const double first = sum();
        std::puts("has read");
        std::getchar();
        std::puts(sum() == first ? "the same sum" : "another sum");
      });
  } catch (const tarn::Error& error) { show(error); }
}
"""
)


def outcome(disk: str) -> str:
    cluster = Cluster(3, "--threads", 1, "--memory", "16M", "--disk", disk)
    cluster.run(built, "make")
    reader = cluster.start(built, "read")
    if (
        reader.stdout.readline() != "has read\n"
        or "written" not in cluster.run(built, "write").stdout
    ):
        undecided("the reader or the writer did not begin")
    seen = reader.communicate("\n", timeout=60)[0].strip()
    cluster.down()
    return seen


if (control := outcome("200M")) != "the same sum":
    undecided("with room on the disks: " + control)
seen = outcome("75M")
verdict(seen == "the same sum", seen)
