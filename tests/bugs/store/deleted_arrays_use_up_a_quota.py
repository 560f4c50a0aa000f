"""Deleted arrays give way to a user's spill, and to their executable, when the nodes' account is at its disk quota.

Under a quota, writes fail while the file system shows plenty of room. A small tmpfs stands in for that, with a statfs and a statvfs that show more.
"""

import os
import sys

if "OWN_MOUNTS" not in os.environ:
    os.execvpe(
        "unshare", ["unshare", "-rm", sys.executable, *sys.argv], os.environ | {"OWN_MOUNTS": "1"}
    )

import atexit
import shutil
import time

from rig import SCRATCH, TARN, must, program, run, verdict

PLENTY = r"""
#include <dlfcn.h>
#include <sys/statfs.h>
#include <sys/statvfs.h>
template <class Where, class Facts>
int with_plenty(const char* call, Where where, Facts* facts) {
  const int result = reinterpret_cast<int (*)(Where, Facts*)>(dlsym(RTLD_NEXT, call))(where, facts);
  facts->f_blocks += 1 << 26, facts->f_bfree += 1 << 26, facts->f_bavail += 1 << 26;
  return result;
}
int statfs(const char* path, struct statfs* facts) noexcept { return with_plenty("statfs", path, facts); }
int statvfs(const char* path, struct statvfs* facts) noexcept { return with_plenty("statvfs", path, facts); }
int fstatvfs(int file, struct statvfs* facts) noexcept { return with_plenty("fstatvfs", file, facts); }
"""
subject = program(
    PLENTY
    + r"""
#include <cstdio>
#include <tarn/tarn.hpp>
using tarn::Index;
int main(int, char** words) try {
  const std::string name = words[1];
  const auto a = tarn::create<Index>(name, tarn::Domain{std::stol(words[2]) << 17});
  tarn::step([&] {
    tarn::forall(a.domain(), [=](Index i) {
      const std::uint64_t mixed = (i + 1) * 0x9e3779b97f4a7c15;
      a(i) = static_cast<Index>((mixed ^ mixed >> 29) * mixed);
    });
    if (name == "old") return;
    const Index odd = tarn::reduce(a.domain(), tarn::max, [=](Index i) -> Index { return a(i) & 1; });
    tarn::forall(a.domain(), [=](Index i) { a(i) = odd; });  // So there is little to save.
  });
  std::printf("%ld", Index{a(7)});
} catch (const tarn::Error& error) { std::puts(error.what()); }
"""
)
(SCRATCH / "plenty.cpp").write_text(PLENTY)
must("c++", "-shared", "-fPIC", "plenty.cpp", "-o", "plenty.so")


def outcome_with(free_mib: int, written_mib: int) -> str:
    disk = SCRATCH / f"disk-{free_mib}"
    disk.mkdir()
    must("mount", "-t", "tmpfs", "-o", "size=600M", "tmpfs", disk)
    atexit.register(run, "umount", "--lazy", disk)
    atexit.register(run, TARN, "down", "--dir", disk / "nodes")
    sizes = ["--nodes", 3, "--threads", 1, "--memory", "64M"]
    must(TARN, "up", "--dir", disk / "nodes", *sizes, env={"LD_PRELOAD": f"{SCRATCH}/plenty.so"})
    keys = SCRATCH / f"ann-{free_mib}"
    must(TARN, "user", "key", "ann", "--to", keys, "--cluster", disk / "nodes/cluster.toml")
    as_ann = {"TARN_CLUSTER": f"{keys}/cluster.toml"}
    must(subject, "old", 100, env=as_ann)
    must(TARN, "rm", "old", env=as_ann)
    time.sleep(3)  # The nodes give back their spare room.
    must("fallocate", "-l", shutil.disk_usage(disk).free - (free_mib << 20), disk / "other")
    unknown = shutil.copy(subject, keys)
    with open(unknown, "ab") as file:
        file.write(bytes(8 << 20))
    outcome = run(unknown, "new", written_mib, env=as_ann).stdout
    must(TARN, "down", "--dir", disk / "nodes")
    return outcome


spill, start = outcome_with(40, 200), outcome_with(4, 1)
verdict(spill == start == "1", f"a loop that spills gave: {spill}. A new program gave: {start}")
