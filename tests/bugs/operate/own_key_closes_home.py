"""A body reads and lists ordinary files under --allow-read, though a user keeps their key there."""
from _lab import Lab, until
from rig import SCRATCH, program, undecided, verdict
import shutil

reader = program(
    r"""
#include <dirent.h>
#include <fcntl.h>
#include <unistd.h>
#include <fstream>
#include <filesystem>
#include <iostream>
#include <tarn/tarn.hpp>
long size(const std::string& path) {
  return tarn::reduce(tarn::Domain{1}, tarn::sum, [](tarn::Index, const std::string& path) {
    char bytes[64];
    const int file = open(path.c_str(), O_RDONLY);
    return file < 0 ? -1L : std::max(0L, read(file, bytes, sizeof bytes));
  }, path);
}
int main(int, char** argv) {
  const std::string folder = argv[1];
  const auto show = [](const char* what, const std::string& path) {
    try {
      const long bytes = size(path);
      std::cout << what << ' ' << bytes << ", ";
    } catch (const tarn::Error& error) {
      std::cout << what << " REFUSED, ";
      std::cerr << error.what() << '\n';
    }
  };
  show("old file", folder + "/old.txt");
  show("listing", folder);
  std::ofstream(folder + "/new.txt") << "new";
  show("new file", folder + "/new.txt");
  std::ofstream(folder + "/tmp.txt") << "again";
  std::filesystem::rename(folder + "/tmp.txt", folder + "/old.txt");
  show("replaced file", folder + "/old.txt");
}
""",
    "-O0",
)
lab = Lab()
bob = lab.user("bob")
home = SCRATCH / "home"
for who in "bob", "ann":
    (home / who).mkdir(parents=True)
    (home / who / "old.txt").write_text("old")
shutil.copytree(lab.dir / "for-bob", home / "bob" / "for-bob")
(home / "bob/for-bob").chmod(0o755)
lab.stop_all()
for node in range(3):
    lab.start_node(node, "--allow-read", home)
if not until(lab.serves, 30):
    undecided("the cluster did not start")
got = {}
for who in "ann", "bob":
    done = bob.run(reader, home / who)
    print(done.stderr)
    got[who] = done.stdout
verdict(
    got["bob"] == got["ann"],
    f"in a home with no key: {got['ann']}; in one with for-bob/: {got['bob']}",
)
