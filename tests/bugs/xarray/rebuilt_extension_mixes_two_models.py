"""A computation uses the compiled module that its program has loaded, or fails, also after a rebuild and a node's restart."""

import signal
import sysconfig
import time

from _user_script import PYTHON
from rig import SCRATCH, Cluster, must, undecided, verdict

SOURCE = r"""
#define Py_LIMITED_API 0x030B0000
#include <Python.h>
static PyObject* factor(PyObject*, PyObject*) { return PyFloat_FromDouble(FACTOR); }
static PyMethodDef methods[] = {{"factor", factor, METH_NOARGS}, {}};
static PyModuleDef module = {PyModuleDef_HEAD_INIT, "physics", nullptr, -1, methods};
PyMODINIT_FUNC PyInit_physics() { return PyModule_Create(&module); }
"""
JOB = """
import sys, physics, tarn
tarn.create("ones", (24, 1000), block=(1, 1000))[...] = 1
ones = tarn.open_dataarray("ones")
ones = ones.chunk({ones.dims[0]: 1})
for k, _ in enumerate(sys.stdin):
    try:
        tarn.save(ones.copy(data=ones.data.map_blocks(lambda x: x * physics.factor())), f"result-{k}")
        print((tarn.open(f"result-{k}")[...] != physics.factor()).sum(), "of 24000 saved values are not the program's")
    except Exception as error:
        print("error:", *str(error).split())
"""
(SCRATCH / "model").mkdir()
(SCRATCH / "physics.cpp").write_text(SOURCE)
(SCRATCH / "model/job.py").write_text(JOB)


def build(factor: float) -> None:
    must(
        "g++",
        "-shared",
        "-fPIC",
        f"-I{sysconfig.get_path('include')}",
        f"-DFACTOR={factor}",
        "physics.cpp",
        "-o",
        "model/physics.so",
    )


def compute() -> str:
    print(file=child.stdin, flush=True)
    return child.stdout.readline() or undecided(child.stderr.read()[-300:])


def restart() -> None:
    cluster.signal(1, signal.SIGKILL)
    time.sleep(0.5)
    cluster.up()
    time.sleep(6)  # It takes its groups back.


build(3.5)
cluster = Cluster(3, "--threads", 1, "--memory", "1G")
child = cluster.start(PYTHON, "-u", SCRATCH / "model/job.py")
compute()
restart()
if not (control := compute()).startswith("0 of"):
    undecided(f"the control gave: {control}")
build(7.5)
restart()
said = compute()
verdict(said.startswith(("0 of", "error: a task uses")), said)
