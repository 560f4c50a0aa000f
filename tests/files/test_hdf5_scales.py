"""HDF5 datasets whose dimensions netcdf-c would get wrong."""

import itertools
from pathlib import Path

import h5py
import numpy as np
import pytest
from samples import Given, netcdf, through

SCALES = {"z": [1.0, 2, 3], "y": [50.0, 51, 52], "x": [10.0, 11, 12]}
CUBE = np.arange(27.0).reshape(3, 3, 3)


@pytest.mark.parametrize("group", ["", "grid/"])
@pytest.mark.parametrize("attached", ["z", "y", "x", "zy", "zx", "yx", "zyx"])
def test_an_axis_gets_only_the_scale_attached(tmp_path: Path, attached: str, group: str) -> None:
    with h5py.File(tmp_path / "f", "w") as root:
        root["v"] = CUBE
        for axis, (name, values) in enumerate(SCALES.items()):
            root[group + name] = values
            root[group + name].make_scale(name)
            if name in attached:
                root["v"].dims[axis].attach_scale(root[group + name])
    v = through(tmp_path / "f")[0].v
    np.testing.assert_array_equal(v, CUBE)
    assert {name: (v.dims.index(name), list(v[name])) for name in v.coords} == {
        name: ("zyx".index(name), SCALES[name]) for name in attached
    }


def test_unattached_scales_count_where_their_lengths_tell(tmp_path: Path) -> None:
    with h5py.File(tmp_path / "f", "w") as root:
        root["v"], root["y"], root["x"] = CUBE[0, :2], [50, 51], SCALES["x"]
        root["y"].make_scale(), root["x"].make_scale()
    assert through(tmp_path / "f")[0].v.dims == ("y", "x")


def test_linked_files_keep_their_own_dimensions(tmp_path: Path) -> None:
    grids = {"a": {"y": SCALES["y"], "x": SCALES["x"]}, "b": {"x": [1.0, 2], "y": [7.0]}}
    with h5py.File(tmp_path / "f", "w") as root:
        for name, grid in grids.items():
            values: dict[str, Given] = {"v": ("y x", np.add.outer(grid["y"], grid["x"]), {})}
            netcdf(tmp_path / name, {**{key: (key, grid[key], {}) for key in grid}, **values})
            root[name] = h5py.ExternalLink(name, "/")
    for name, axis in itertools.product(grids, "yx"):
        v = through(tmp_path / "f", variable=f"{name}/v")[0].v
        assert list(v[axis]) == grids[name][axis]
        np.testing.assert_array_equal(v, np.add.outer(grids[name]["y"], grids[name]["x"]))
