"""Beside a ceaseless appender or editor of large coordinates, a slow program can still open, export, edit and extend the array."""

import os

import numpy as np
from _files import Lab, days, far_away, nc, read
from rig import TARN, program, undecided, verdict

writer = program(
    r"""
#include <cstdio>
#include <cstdlib>
#include <tarn/files.hpp>
#include <tarn/tarn.hpp>
int main(int, char** arguments) {
  const std::string role = arguments[1];
  const auto total = tarn::open<double, 1>("total");
  const auto append = [&] {
    const double day = tarn::describe("v").extents[0];
    tarn::extend<double, 2>("v", 1, {{"time", {.values = {day}}}}, [&](const auto& v, tarn::Index at) {
      v(at, 0) = day;
      total(0) += 1;
      if (role == "once" && std::system(arguments[2]) != 0) std::exit(2);
    });
  };
  if (role == "once") try {
    append();
    return std::puts("extended") < 0;
  } catch (const tarn::Conflict&) {
    return std::puts("conflict") < 0;
  }
  for (double k = 0;; ++k) {
    role == "append" ? append() : tarn::set_coordinate("v", "height", {.values = {k}});
    if (k == 0) std::puts("under way"), std::fflush(stdout);
  }
}""",
    "-O0",
)
lab, slow = Lab(), far_away()
places = ("x", np.random.default_rng(0).random(6000), {})
first = nc(v=("time x", np.zeros((1, 6000)), {}), time=days(0), x=places)
lab.ok("import", "--append", first, "--var", "v", "--as", "v")
lab.py('tarn.create("total", 1, dims=["one"])[0] = 1')


def require(what, done, output=None):
    if done.returncode or output not in (None, done.stdout.strip()):
        verdict(False, f"{what}: {done.stdout[-100:]}{done.stderr[-300:]}")


def beside(role, work):
    other = lab.start(writer, role)
    if not other.stdout.readline():
        undecided(f"the writer did not start: {other.stderr.read()}")
    work()
    if other.poll() is not None:
        verdict(False, f"the program that would {role} failed: {other.stderr.read()[-300:]}")
    other.kill()
    other.wait()


def check_export(**options):
    require("the export", lab.tarn("export", "v", "total", "out.nc", **options))
    file = read("out.nc")
    os.remove("out.nc")
    counted = list(range(int(file["total"][0])))
    if not list(file["v"][:, 0]) == list(file["time"][:]) == counted:
        verdict(False, f"an export has {len(file['time'])} days, and a total of {len(counted)}")
    return file


def read_and_edit():
    for _ in range(10):
        check_export()
    check_export(env=slow)
    opens = "import tarn; v = tarn.open('v'); print(len(v) == len(v.coords['time']))"
    require("the open", lab.python(opens, env=slow), "True")
    require("the edit", lab.tarn("set", "v", "--coordinate", "x", "units=m", env=slow))


def extend():
    require("the extension", lab.run(writer, "once", "true", env=slow), "extended")
    check_export(env=slow)


beside("append", read_and_edit)
beside("edit", extend)

edit = f"{TARN} set v --coordinate "
require("beside another edit", lab.run(writer, "once", edit + "x note=kept"), "extended")
renames = f'{edit} x comment=too && /usr/bin/python3 -c \'import tarn; tarn.rename("v", "w")\''
require("beside an edit and a renaming", lab.run(writer, "once", renames), "extended")
lab.py('tarn.rename("w", "v")')
require("in other units", lab.run(writer, "once", edit + "time units=hours"), "conflict")
x = check_export()["x"]
verdict((x.units, x.note) == ("m", "kept"), f"all got through, and x has {x.ncattrs()}")
