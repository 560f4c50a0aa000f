"""On a one-user cluster, no loop's body can read a backup, even one from before the cluster was set up."""

from rig import SCRATCH, TARN, Cluster, must, program, undecided, verdict

reader = program(
    r"""
#include <cstdio>
#include <cstring>
#include <tarn/tarn.hpp>
char path[4096];
int main(int count, char** words) {
  int opened = 0;
  for (int k = 1; k < count; ++k) {
    std::strcpy(path, words[k]);
    try {
      opened += tarn::reduce(tarn::Domain(64), tarn::max, [](tarn::Index) -> int {
        FILE* file = std::fopen(path, "r");
        return file && std::fclose(file) == 0;
      });
    } catch (const tarn::Error&) {}
  }
  std::printf("%d", opened);
}
"""
)
folder = SCRATCH / "backups/tarn"
folder.parent.mkdir()
first = Cluster(3)
first.python("import tarn\ntarn.create('a', (4096,))[...] = 5")
must(TARN, "backup", folder, env=first.env)
files = [file for file in folder.rglob("*") if file.is_file() and file.stat().st_size > 200]
if not files or (control := must(reader, *files, env=first.env)) != "0":
    undecided(f"the first cluster's workers opened some of {files}")
first.down()
second = Cluster(3)
done = second.run(reader, *files, env={"TARN_REPORT": "2"})
print(done.stderr[-600:])
if done.returncode or "serial" in done.stderr:
    undecided(done.stderr[-300:])
verdict(
    done.stdout == "0",
    f"the second cluster's workers opened {done.stdout} of the backup's {len(files)} files",
)
