"""A C++ program that was between two steps when its job was restored doesn't save the next before those that were undone."""

from rig import TARN, Cluster, must, program, undecided, verdict

built = program(
    r"""
#include <tarn/tarn.hpp>
#include <iostream>
int main() {
  tarn::create<long>("digits", tarn::Domain{1});
  for (std::string days; std::cin >> days;) try {
    const auto digits = tarn::open<long, 1>("digits");
    for (const char day : days)
      tarn::step(tarn::named(std::string("run/") + day), [&] { digits(0) = digits(0) * 10 + (day - '0'); });
    std::cout << +digits(0) << std::endl;
  } catch (const tarn::Error& error) { std::cout << error.what() << std::endl; }
}
""",
    "-O0",
)
cluster = Cluster()
job = cluster.start(built)


def run(days: str) -> str:
    print(days, file=job.stdin, flush=True)
    return job.stdout.readline().strip()


run("12")
must(TARN, "backup", "backups", env=cluster.env)
if (said := run("34")) != "1234":
    undecided(f"four days gave {said}")
must(TARN, "rm", "digits", env=cluster.env)
must(TARN, "restore", "backups", "--job", "run", env=cluster.env)
said = [run("5"), run("5"), run("12345")]
verdict("gone past" in said[1] and said[2] == "12345", f"its next day twice, then all five: {said}")
