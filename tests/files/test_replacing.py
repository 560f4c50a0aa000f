"""A command touches only what it was given, and an export replaces a file whole or not at all."""

import os
import struct
import subprocess
from pathlib import Path

import pytest
from conftest import IS_SANITIZED, TARN, imported, new_name, refusal, run, stats
from samples import netcdf

preloads = pytest.mark.skipif(IS_SANITIZED, reason="a sanitizer must be the first library")
NEXT = "#define NEXT(f) ((__typeof__(f)*)dlsym(RTLD_NEXT, #f))\n"
# As on NFS.
NO_FLAGS = """int renameat2(int f, const char* a, int g, const char* b, unsigned flags) {
  if (getenv("RIVAL")) system(getenv("RIVAL"));
  errno = EINVAL; return -1; }"""


def holding(folder: Path, value: float) -> str:
    return imported(netcdf(folder / "in.nc", {"v": ("x", [value], {})}))


def held(file: Path) -> float:
    return float(stats(imported(file))["mean"])


def tarn_with(source: str, *words: object, **more: str) -> subprocess.CompletedProcess[str]:
    """Runs a command with some calls of the C library replaced."""
    library = next(word for word in words if isinstance(word, Path)).parent.with_suffix(".so")
    headers = ["dlfcn", "errno", "signal", "stdio", "stdlib", "string", "sys/stat", "unistd"]
    text = "".join(f"#include <{name}.h>\n" for name in headers) + NEXT + source
    compile = ["cc", "-D_GNU_SOURCE", "-w", "-shared", "-fPIC", "-xc", "-", "-o", str(library)]
    subprocess.run(compile, input=text, text=True, check=True)
    environment = os.environ | {"LD_PRELOAD": str(library)} | more
    command = [str(word) for word in (TARN, *words)]
    return subprocess.run(command, env=environment, capture_output=True, text=True)


@pytest.mark.parametrize("name", ["[kept]", "[kept,other]", "[]", "%%", "{}", "++", "ls"])
def test_names_are_taken_literally(tmp_path: Path, name: str) -> None:
    for array, value in ("kept", 1.0), ("spare", 0.0), (name, 2.0):
        file = netcdf(tmp_path / "in.nc", {"v": ("x", [value], {})})
        run(TARN, "import", file, "--var", "v", "--as", array)
    run(TARN, "export", "spare", name, tmp_path / "out.zarr")
    assert (tmp_path / "out.zarr" / name).is_dir()
    run(TARN, "rm", "spare", name)
    assert "no array" in refusal("rm", "kept", name)
    run(TARN, "rm", "kept")


@preloads
@pytest.mark.parametrize("ending", ["nc", "zarr"])
def test_exports_work_without_the_flags_of_renameat2(tmp_path: Path, ending: str) -> None:
    file = tmp_path / f"out.{ending}"
    assert tarn_with(NO_FLAGS, "export", holding(tmp_path, 1), file).returncode == 0
    assert tarn_with(NO_FLAGS, "export", holding(tmp_path, 2), file, "--overwrite").returncode == 0
    assert held(file) == 2 and {path.name for path in tmp_path.iterdir()} == {"in.nc", file.name}

    late = tmp_path / f"late.{ending}"
    done = tarn_with(NO_FLAGS, "export", holding(tmp_path, 3), late, RIVAL=f"cp -r {file} {late}")
    assert "already exists" in done.stderr and held(late) == 2


@preloads
def test_a_store_that_was_moved_aside_is_put_back_or_named(tmp_path: Path) -> None:
    file = tmp_path / "out.zarr"
    run(TARN, "export", holding(tmp_path, 1), file)
    failing = """int rename(const char* a, const char* b) {
      if (strstr(a, getenv("FAILS"))) { errno = EIO; return -1; }
      return NEXT(rename)(a, b); }"""
    name = holding(tmp_path, 2)
    done = tarn_with(NO_FLAGS + failing, "export", name, file, "--overwrite", FAILS=".partial-")
    assert "Nothing was written" in done.stderr and held(file) == 1
    failing = failing.replace("strstr(a,", '!strstr(b, ".old-") && strstr(b,')
    done = tarn_with(NO_FLAGS + failing, "export", name, file, "--overwrite", FAILS="out.zarr")
    assert "Nothing was written" not in done.stderr and held(Path(done.stderr.split()[-1])) == 1


@preloads
@pytest.mark.parametrize("name", ["out.zarr", "link.zarr"])
@pytest.mark.parametrize(("renames", "value"), [(1, 1), (2, 2), (3, 2)])
def test_a_kill_leaves_a_whole_store(tmp_path: Path, name: str, renames: int, value: int) -> None:
    file = tmp_path / name
    (tmp_path / "link.zarr").symlink_to("out.zarr")
    run(TARN, "export", holding(tmp_path, 1), tmp_path / "out.zarr")
    file.chmod(0o700)
    killed = """int rename(const char* a, const char* b) { static int count; NEXT(rename)(a, b);
      return ++count == atoi(getenv("RENAMES")) ? raise(SIGKILL) : 0; }"""
    words = "export", holding(tmp_path, 2), file, "--overwrite"
    assert tarn_with(NO_FLAGS + killed, *words, RENAMES=str(renames)).returncode < 0
    run_import = [str(TARN), "import", str(file), "--var", "v", "--as", restored := new_name()]
    warnings = subprocess.run(run_import, capture_output=True, text=True, check=True).stderr
    assert (stats(restored)["mean"], "has not finished" in warnings) == (value, renames == 1)
    assert "already exists" in refusal("export", holding(tmp_path, 3), file)
    assert file.stat().st_mode & 0o777 == 0o700 and held(file) == value


@preloads
def test_a_fault_after_the_renaming_is_told_truly(tmp_path: Path) -> None:
    failing = """int fsync(int f) { struct stat s; fstat(f, &s);
      if (S_ISDIR(s.st_mode)) { errno = EIO; return -1; }
      return NEXT(fsync)(f); }"""
    done = tarn_with(failing, "export", holding(tmp_path, 1), tmp_path / "out.nc")
    assert done.returncode == 1 and "It was written" in done.stderr
    assert "Nothing" not in done.stderr and held(tmp_path / "out.nc") == 1


@preloads
def test_a_draft_is_private(tmp_path: Path) -> None:
    killed = "int fsync(int f) { raise(SIGKILL); }"
    tarn_with(killed, "export", holding(tmp_path, 1), tmp_path / "out.nc")
    assert [path.stat().st_mode & 0o077 for path in tmp_path.glob("out.nc*")] == [0]


@preloads
@pytest.mark.parametrize(
    "change", ["mv a.zarr c.zarr; mv b.zarr a.zarr", "cp -p b.zarr/v/? a.zarr/v"]
)
def test_a_store_that_changes_is_not_imported(tmp_path: Path, change: str) -> None:
    for store, value in ("a.zarr", 1), ("b.zarr", 2):
        name = imported(netcdf(tmp_path / "in.nc", {"v": ("x", [value, value], {})}))
        run(TARN, "export", name, tmp_path / store, "--chunks", "x=1", "--compress", 0)
    os.utime(tmp_path / "b.zarr/v/1", (1, 1))
    meddling = """FILE* fopen64(const char* name, const char* mode) {
      if (strstr(name, "/v/1")) { unsetenv("LD_PRELOAD"); system(getenv("CHANGE")); }
      return NEXT(fopen64)(name, mode); }"""
    words = "import", tmp_path / "a.zarr", "--var", "v", "--as", new_name()
    done = tarn_with(meddling, *words, CHANGE=f"cd {tmp_path}; {change}")
    assert "it changed while it was being read" in done.stderr


def test_a_replaced_store_keeps_the_modes_inside_it(tmp_path: Path) -> None:
    store, link = tmp_path / "archive", tmp_path / "link.zarr"
    run(TARN, "export", holding(tmp_path, 1), link)
    link.rename(store)
    link.symlink_to("archive")
    for path in store.rglob("*"):
        path.chmod(0o755 if path.is_dir() else 0o600)
    run(TARN, "export", holding(tmp_path, 2), link, "--overwrite")
    assert link.is_symlink() and held(store) == 2
    assert {path.stat().st_mode & 0o777 for path in store.rglob("*") if path.is_file()} == {0o600}


def test_a_replaced_file_keeps_its_access_control_list(tmp_path: Path) -> None:
    file, key = tmp_path / "out.nc", "system.posix_acl_access"
    run(TARN, "export", holding(tmp_path, 1), file)
    # The owner and one named user may read. The group may not, though the mode shows that bit.
    entries = [(1, 6, -1), (2, 4, os.getuid()), (4, 0, -1), (16, 4, -1), (32, 0, -1)]
    rights = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)
    try:
        os.setxattr(file, key, rights)
    except OSError:
        pytest.skip("this file system has no access control lists")
    run(TARN, "export", holding(tmp_path, 2), file, "--overwrite")
    assert os.getxattr(file, key) == rights


def test_a_link_to_nothing_is_left_alone(tmp_path: Path) -> None:
    link, name = tmp_path / "link.nc", holding(tmp_path, 1)
    link.symlink_to("unmounted/archive.nc")
    assert "already exists" in refusal("export", name, link)
    assert "leads to nothing" in refusal("export", name, link, "--overwrite")
    assert link.is_symlink()


def test_text_does_not_steer_the_terminal(tmp_path: Path) -> None:
    odd = "é\x1b[7m\x9b\x7f\nx"
    name = holding(tmp_path, 1)
    run(TARN, "set", name, f"units={odd}", f"dimensions={odd}")
    file = netcdf(tmp_path / "in.nc", {"v": ("x", [1], {"scale_factor": odd})})
    for shown in (
        run(TARN, "ls", name),
        run(TARN, "stats", name),
        refusal("set", name, "--coordinate", "c", "--along", "y", "--values", "1"),
    ):
        assert r"é\x1b[7m\xc2\x9b\x7f\x0ax" in shown and shown.replace("\n", "").isprintable()
    assert refusal("import", file, "--var", "v", "--as", "odd").strip().isprintable()
    assert "\x9b" not in run(TARN, "ls", name, "--json")
