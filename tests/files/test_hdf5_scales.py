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


@pytest.mark.parametrize("shape", [(3, 3, 4), (3, 4, 3), (4, 3, 3), (2, 3, 4)], ids=str)
@pytest.mark.parametrize("attached", [(), (0,), (1, 2)], ids=str)
def test_a_coordinate_without_scales_is_on_its_axes_or_named_in_a_warning(
    tmp_path: Path, shape: tuple[int, ...], attached: tuple[int, ...]
) -> None:
    places = {"a": (0,), "b": (2,), "c": (1, 2), "d": (0, 2), "e": (0, 1, 2)}
    with h5py.File(tmp_path / "f", "w") as root:
        root["v"] = np.ones(shape)
        root["v"].attrs["coordinates"] = " ".join(places)
        for name, axes in places.items():
            root[name] = np.ones([shape[axis] for axis in axes])
        root["e_cells"], root["e"].attrs["bounds"] = np.ones((*shape, 4)), "e_cells"
        for axis in attached:
            root[f"s{axis}"] = np.arange(shape[axis])
            root[f"s{axis}"].make_scale()
            root["v"].dims[axis].attach_scale(root[f"s{axis}"])
    got, warnings = through(tmp_path / "f", variable="v")
    dims = got.v.dims
    assert len(set(dims)) == 3
    for name, axes in places.items():
        if all(shape[other] != shape[axis] for axis in axes for other in {0, 1, 2} - set(axes)):
            assert got[name].dims == tuple(dims[axis] for axis in axes)
        else:
            assert name not in got and f'"{name}" was not kept' in str(warnings)
    assert got.e_cells.dims[:3] == dims and got.e_cells.dims[3] not in dims


def test_names_as_wide_as_an_axis_is_long_are_not_laid_along_it(tmp_path: Path) -> None:
    with h5py.File(tmp_path / "f", "w") as root:
        root["v"] = np.ones((4, 2))
        root["v"].attrs["coordinates"] = "names"
        root["names"] = np.array([list("Oslo"), list("Bern")], "S1")
    got, warnings = through(tmp_path / "f")
    assert "names" not in got and '"names" was not kept' in warnings
