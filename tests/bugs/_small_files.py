"""Small files, and what an import makes of them."""

import json

import netCDF4
import numpy as np
from rig import undecided

DAYS = {"units": "days since 2000-01-01"}


def netcdf(path, **variables):
    """Each variable is (dimensions, values) or (dimensions, values, attributes)."""
    with netCDF4.Dataset(path, "w") as file:
        for name, (dimensions, values, *attributes) in variables.items():
            values = np.asarray(values)
            for dimension, length in zip(dimensions.split(), values.shape):
                if dimension not in file.dimensions:
                    file.createDimension(dimension, length)
            variable = file.createVariable(name, values.dtype, dimensions.split())
            variable[...] = values
            variable.setncatts(attributes[0] if attributes else {})
    return path


def said(done):
    return (
        " | ".join((done.stdout + done.stderr).strip().splitlines()[-3:])[:220]
        or f"exit {done.returncode}"
    )


def evaluated(cluster, expression):
    done = cluster.python(f"import json, tarn\nprint(json.dumps({expression}))")
    if done.returncode:
        undecided(said(done))
    return json.loads(done.stdout.splitlines()[-1])


def values_of(cluster, name):
    return evaluated(cluster, f"tarn.open({name!r})[...].ravel().tolist()")


def listed(cluster, prefix):
    return [
        line.split()[0]
        for line in cluster.tarn("ls", prefix).stdout.splitlines()
        if line.startswith(prefix)
    ]


def is_refused(cluster, done, name):
    """With a message, and no array."""
    return done.returncode == 1 and bool(done.stderr.strip()) and not listed(cluster, name)
