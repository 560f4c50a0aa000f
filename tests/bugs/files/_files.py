"""Small NetCDF files, and a cluster that takes them in and gives them back."""

import itertools
import json
import warnings

import netCDF4
import numpy as np
from rig import SCRATCH, Cluster, must, undecided

warnings.simplefilter("ignore")
NAN = float("nan")
_numbers = itertools.count()


def nc(format="NETCDF4", about={}, **variables):
    """Writes a new file. Each variable is (dimensions, stored values, attributes)."""
    path = f"in{next(_numbers)}.nc"
    with netCDF4.Dataset(path, "w", format=format) as file:
        file.setncatts(about)
        for name, (dims, values, attrs) in variables.items():
            values, attrs = np.asarray(values), dict(attrs)
            for dim, size in zip(dims.split(), values.shape):
                if dim not in file.dimensions:
                    file.createDimension(dim, size)
            made = file.createVariable(
                name, values.dtype, dims.split(), fill_value=attrs.pop("_FillValue", None)
            )
            made.set_auto_maskandscale(False)
            made[...] = values
            made.setncatts(attrs)
    return path


def days(*values, **more):
    return "time", np.float64(values), dict(units="days since 2000-01-01", **more)


def curvilinear_day(day):
    """One day on a grid whose latitudes compress to over 32 KiB."""
    lat = np.random.default_rng(0).random((100, 100))
    return nc(
        v=("time y x", np.full((1, 100, 100), day + 1.0), dict(coordinates="lat")),
        time=days(day),
        lat=("y x", lat, {}),
    )


def read(path):
    file = netCDF4.Dataset(path)
    file.set_auto_maskandscale(False)
    return file


def close(got, expected):
    got = np.asarray(got, "f8")
    return got.shape == np.shape(expected) and np.allclose(
        got, expected, rtol=1e-5, atol=0, equal_nan=True
    )


def shim(source):
    """Compiles C that stands in for a file system's behaviour, and gives the environment that loads it."""
    (SCRATCH / "shim.c").write_text(
        "#define _GNU_SOURCE\n#include <dlfcn.h>\n#include <errno.h>\n#include <signal.h>\n"
        "#include <string.h>\n#include <sys/stat.h>\n#include <unistd.h>\n" + source
    )
    must("gcc", "-shared", "-fPIC", "shim.c", "-o", "shim.so", "-ldl")
    return {"LD_PRELOAD": str(SCRATCH / "shim.so")}


def far_away():
    """The environment of a program that hears everything late, and so loses every race."""
    formal = "int poll, void* events, int most, int ms"
    return shim(
        f"int epoll_wait({formal}) {{ usleep(20000); "
        f'return ((int (*)({formal}))dlsym(RTLD_NEXT, "epoll_wait"))(poll, events, most, ms); }}'
    )


def around_naming(before="", after=""):
    """Runs C statements around each call that gives a file a name. They see the paths `a` and `b`."""
    at = "int f, const char* a, int g, const char* b"
    calls = [
        ("rename", "const char* a, const char* b", "a, b"),
        ("link", "const char* a, const char* b", "a, b"),
        ("renameat", at, "f, a, g, b"),
        ("renameat2", at + ", unsigned x", "f, a, g, b, x"),
        ("linkat", at + ", int x", "f, a, g, b, x"),
    ]
    return shim(
        "".join(
            f'int {name}({formal}) {{ {before}; int r = ((int (*)({formal}))dlsym(RTLD_NEXT, "{name}"))({actual}); '
            f"if (r == 0) {{ {after}; }} return r; }}\n"
            for name, formal, actual in calls
        )
    )


class Lab(Cluster):
    def ok(self, *words, **options):
        done = self.tarn(*words, **options)
        if done.returncode:
            undecided(f"tarn {' '.join(map(str, words))}: {done.stderr[-300:]}")
        return done

    def py(self, source, **options):
        done = self.python("import numpy as np, tarn\n" + source, **options)
        if done.returncode:
            undecided(f"Python failed: {done.stderr[-300:]}")
        return done.stdout.strip()

    def user(self, name):
        """Gives the environment in which a command runs as a new user."""
        self.ok("user", "key", name, "--to", name)
        return {"TARN_CLUSTER": str(SCRATCH / name / "cluster.toml")}

    def attributes(self, name):
        return next(
            array["attributes"]
            for array in json.loads(self.ok("ls", name, "--json").stdout)
            if array["name"] == name
        )

    def exported(self, name, **options):
        path = f"out{next(_numbers)}.nc"
        self.ok("export", name, path, **options)
        return read(path)

    def imported(self, *files, var="v", options=()):
        """Imports as "v". Gives its export, or None after a refusal, and what the import said."""
        self.ok("rm", "--force", "v")
        done = self.tarn("import", *files, "--var", var, "--as", "v", *options)
        return None if done.returncode else self.exported("v"), done.stderr

    def appended(self, *files):
        """The same, with one `import --append` for each file."""
        self.ok("rm", "--force", "v")
        said = ""
        for file in files:
            done = self.tarn("import", "--append", file, "--var", "v", "--as", "v")
            said += done.stderr
            if done.returncode:
                return None, said
        return self.exported("v"), said
