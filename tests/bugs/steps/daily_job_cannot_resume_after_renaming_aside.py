"""A job that makes an array a day resumes after its arrays are renamed aside and restored."""

import os

from rig import TARN, Cluster, must, program, verdict

job = program(
    r"""
#include <cstdio>
#include <string>
#include <tarn/tarn.hpp>
auto get(const std::string& name) {
  try { return tarn::open<int, 1>(name); } catch (const tarn::Error&) { return tarn::create<int>(name, tarn::Domain(1)); }
}
int main(int, char** v) try {
  for (int k = 0; k < std::stoi(v[1]); ++k) {
    const auto day = get("run/day" + std::to_string(k));
    tarn::step(tarn::named("run/" + std::to_string(k)), [&] { day(0) += 1; });
    std::printf("%d", int(day(0)));
  }
} catch (const tarn::Error& error) { std::printf(" %s", error.what()); }
"""
)
cluster = Cluster()
for words in (job, 2), (TARN, "backup", "backups"), (job, 3):
    must(*words, env=cluster.env)
away = "tarn.remove(n)" if "CONTROL" in os.environ else "tarn.rename(n, 'spoilt/' + n)"
must("/usr/bin/python3", "-c", f"import tarn\nfor n in tarn.names('run/'): {away}", env=cluster.env)
must(TARN, "restore", "backups", "run/", "--job", "run", env=cluster.env)
seen = must(job, 4, env=cluster.env)
verdict(seen == "1111", seen)
