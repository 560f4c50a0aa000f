"""A loop that runs while its workers are ended, to free a deleted file, gives its answer."""

import shutil
import tempfile

import rig
from _lab import small_disk, until
from rig import must, program, verdict

disk = small_disk("size=900M")
looper = program(
    r"""
#include <unistd.h>
#include <filesystem>
#include <iostream>
#include <tarn/tarn.hpp>
int main(int, char** argv) {
  const auto a = tarn::create<long>("a", tarn::Domain(6));
  const auto add = [=](const std::string& awaited) {
    tarn::forall(a.domain(), [=](tarn::Index i, const std::string& path) {
      while (std::filesystem::file_size(path) == 0) usleep(10000);
      a(i) += i;
    }, awaited);
  };
  add("/bin/sh");
  std::cout << std::endl;
  add(argv[1]);
  std::cout << tarn::reduce(a.domain(), tarn::sum, [=](tarn::Index i) { return long(a(i)); });
}
"""
)
tempfile.tempdir, rig.SCRATCH = None, disk
big, go = disk / "era5.nc", disk / "go"
go.touch()
must("fallocate", "-l", "400M", big)
running = rig.Cluster(3).start(looper, go)
running.stdout.readline()
before = shutil.disk_usage(disk).free
big.unlink()
is_freed = until(lambda: shutil.disk_usage(disk).free > before + (200 << 20), 60)
go.write_text("go")
said = running.communicate()
verdict(bool(is_freed) and said == ("30", ""), f"freed: {is_freed}; the program said {said}")
