"""Only one version of a file ever gives an answer, even if a loop runs on one node or `main` lacks the file.

Equal copies pass, whatever their size and times. It needs the right to make a mount namespace.
"""

import os
import signal
import time
from pathlib import Path

from rig import SCRATCH, TARN, Cluster, must, program, verdict

job = program(
    r"""
#include <csignal>
#include <cstdio>
#include <filesystem>
#include <fstream>
#include <set>
#include <tarn/tarn.hpp>
long look(const std::string& path) {
  if (!std::filesystem::is_directory(path)) return std::ifstream(path).get() - '0';
  return std::distance(std::filesystem::directory_iterator(path), {});
}
int main(int count, char** words) {
  tarn::remove("a");
  const auto a = tarn::create<long>("a", tarn::Domain(12).distributed(tarn::Distribution::block, {1}));
  for (const std::string path : std::span(words + 1, count - 1)) {
    std::set<std::string> answers;
    for (tarn::Index k = 0; k < 12; ++k) try {
      if (k == 6 && std::getenv("VICTIM")) kill(std::atoi(std::getenv("VICTIM")), SIGKILL);
      a(k) = 0;
      tarn::on(a(k), [=](const std::string& file) { a(k) = look(file); }, path);
      answers.insert(std::to_string(+a(k)));
    } catch (const tarn::Error& error) {
      answers.insert(std::strstr(error.what(), path.c_str()) && a(k) == 0 ? "refused" : error.what());
    }
    for (const std::string& answer : answers) std::printf("%s,", answer.c_str());
    std::puts("");
  }
}
"""
)
PADDING = " " * 5_000_000
for folder, digit in ("tables", "2"), ("older", "1"):
    (SCRATCH / folder / "listed").mkdir(parents=True)
    for entry in range(int(digit)):
        (SCRATCH / folder / "listed" / str(entry)).touch()
    texts = {"small": digit, "large": digit + PADDING, "copy": "2", "large-copy": "2" + PADDING}
    for name, text in texts.items():
        (SCRATCH / folder / name).write_text(text)
        os.utime(SCRATCH / folder / name, (0, int(digit) if "copy" in name else 0))
(SCRATCH / "none").mkdir()
paths = [SCRATCH / "tables" / name for name in ("small", "large", "listed", "copy", "large-copy")]


def seeing(folder: str) -> list[str]:
    return ["unshare", "-m", "sh", "-c", f'mount --bind {folder} tables && exec "$@"', "-"]


must(*seeing("none"), "true")
cluster = Cluster()
process = Path(f"/proc/{cluster.pid(2)}/exe")
cluster.signal(2, signal.SIGTERM)
while process.exists():
    time.sleep(0.1)
must(*seeing("older"), TARN, "up", "--dir", cluster.dir)

SHIP = {"TARN_POLICY": "ship"}
for _ in range(60):  # Until that node leads a group again.
    if cluster.run(job, paths[0], env=SHIP).stdout != "2,\n":
        break
    time.sleep(1)
beside = cluster.run(job, *paths, env=SHIP).stdout.split()
apart = cluster.run(*seeing("none"), job, *paths, env=SHIP).stdout.split()
fault = SHIP | {"VICTIM": str(cluster.pid(0))}
disturbed = cluster.run(*seeing("none"), job, paths[-1], env=fault).stdout.split()
verdict(
    beside == ["2,refused,"] * 3 + ["2,"] * 2
    and apart == ["refused,"] * 3 + ["2,"] * 2
    and disturbed == ["2,"],
    f"with main's files, {beside}; without, {apart}; as a node dies, {disturbed}",
)
