"""Loaded values keep their named steps though another program removes their array."""

from rig import TARN, Cluster, program, undecided, verdict

JOB = program(
    r"""
#include <cstdio>
#include <tarn/tarn.hpp>
int main(int, char** words) try {
  const std::string name = words[1];
  const auto total = tarn::open<long, 1>(name);
  for (int day = 0; day < std::atoi(words[2]); ++day)
    tarn::step(tarn::named(name + std::to_string(day)), [&] { total(0) += 1; });
  std::printf("%ld", +total(0));
} catch (const tarn::Error&) { std::printf("refused"); }
""",
    "-O0",
)
cluster = Cluster()


def resumed(name: str, removal: str) -> str:
    cluster.python(f"import tarn; tarn.create('{name}', 12, 'int64', dims=['x'])")
    first = cluster.run(JOB, name, 3).stdout
    mended = cluster.python(
        f"import subprocess, tarn\nvalues = tarn.open_dataarray('{name}').load()\n{removal}\n"
        f"tarn.save(values.assign_attrs(units='mm'), '{name}')"
    )
    if first != "3" or mended.returncode:
        undecided(first + mended.stderr[-300:])
    return cluster.run(JOB, name, 4).stdout


if (control := resumed("a", "tarn.remove('a')")) not in ("4", "refused"):
    undecided(f"with tarn.remove: {control}")
got = resumed("b", f"subprocess.run(['{TARN}', 'rm', 'b'], check=True)")
verdict(got in ("4", "refused"), f"four days total {got}")
