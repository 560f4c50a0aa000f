"""A named step is not saved again in a copy that holds its writes, even if it would now write other blocks."""

import rig

SOURCE = r"""
#include <tarn/tarn.hpp>
#include <cstdio>
#include <cstring>
#include <string>
using tarn::Index;
int main(int, char** words) {
  const std::string name = words[1], action = words[2], day = words[3];
  if (action == "begin") tarn::create<long>(name, tarn::Domain(12).distributed(tarn::Distribution::cyclic, {1}));
  if (action == "adopt") tarn::rename(name + "-spare", name);
  const auto log = tarn::open<long, 1>(name);
  const auto entries = [=] { return tarn::reduce(log.domain(), tarn::sum, [=](Index k) -> long { return log(k); }); };
  try {
    std::printf("%s", tarn::step(tarn::named(name + day), [&] { log(entries()) = 1; }) ? "ran" : "skipped");
  } catch (const tarn::Error& error) {
    std::printf("%s", std::strstr(error.what(), "saved before") ? "refused" : error.what());
  }
  std::printf(" %ld", entries());
}
"""
BACKUP = rig.SCRATCH / "backup"
WAYS = {
    "copy": ["cp copy copy-spare", "rm copy"],
    "tag": ["tag tag v1", "rm tag", "cp tag@v1 tag-spare"],
    "undelete": ["rm undelete", "undelete undelete --as undelete-spare"],
    "restore": [f"backup {BACKUP}", "rm restore", f"restore {BACKUP} restore --as restore-spare"],
}

job, cluster = rig.program(SOURCE), rig.Cluster()
got = {}
for name, commands in WAYS.items():
    rig.must(job, name, "begin", 1, env=cluster.env)
    for command in commands:
        rig.must(rig.TARN, *command.split(), env=cluster.env)
    got[name] = [
        cluster.run(job, name, *words).stdout
        for words in (("adopt", 1), ("resume", 2), ("resume", 2))
    ]
rig.verdict(all(said == ["refused 1", "ran 2", "skipped 2"] for said in got.values()), str(got))
