"""A restored job resumes, though another in the same restore has lost a step's name."""

import os
from rig import TARN, Cluster, must, program, verdict

job = program(
    r"""
#include <cstdio>
#include <string>
#include <tarn/tarn.hpp>
int main(int, char** v) {
  const std::string name = v[1], step = v[2];
  const auto a = v[4] ? tarn::create<std::int64_t>(name, tarn::Domain(1)) : tarn::open<std::int64_t, 1>(name);
  try {
    for (int k = 0; k < std::stoi(v[3]); ++k) tarn::step({.name = step + "/" + std::to_string(k)}, [&] { a(0) += 1; });
    std::printf("%ld", std::int64_t(a(0)));
  } catch (const tarn::Error& error) { std::printf("%s", error.what()); }
}
"""
)
cluster = Cluster()


def do(*words):
    return must(*words, env=cluster.env)


do(job, "proj/trial", "spin", 1, "new"), do(job, "proj/main", "night", 3, "new")
do(TARN, "backup", "backups")
do(TARN, "rm", "proj/trial")
if "CONTROL" not in os.environ:
    do(TARN, "job", "forget", "spin")
    do(job, "trial2", "spin", 1, "new")
do(job, "proj/main", "night", 4)
do(TARN, "rm", "proj/main")
do(TARN, "restore", "backups", "proj/", "--job", "night")
seen = do(job, "proj/main", "night", 5)
verdict(seen == "5", f"five nights give: {seen}")
