"""HDF5 datasets whose values are in other files."""

from pathlib import Path
from typing import Any

import h5py
import numpy as np
import pytest
from conftest import TARN, new_name, run, stats
from samples import refused, through

ROWS = np.arange(1.0, 25).reshape(6, 4)


def source(file: Path, values: Any) -> Any:
    with h5py.File(file, "w") as root:
        root.create_dataset("v", data=values, maxshape=(None, *values.shape[1:]))
    return h5py.VirtualSource(file.name, "v", values.shape, maxshape=(None, *values.shape[1:]))


def virtual(file: Path, layout: Any) -> Path:
    with h5py.File(file, "a", libver="v110") as root:
        root.create_virtual_dataset("v", layout)
    return file


def test_sources_that_interleave_nest_and_differ_in_type(tmp_path: Path) -> None:
    inner, outer = h5py.VirtualLayout((6, 4), "f8"), h5py.VirtualLayout((2, 5, 2), "f4")
    inner[::2] = source(tmp_path / "even", ROWS[::2].astype(">i2"))
    inner[1::2] = source(tmp_path / "odd", ROWS[1::2])
    virtual(tmp_path / "inner", inner)
    outer[0] = h5py.VirtualSource("inner", "v", (6, 4))[1:, 1:3]
    with h5py.File(tmp_path / "outer", "w", libver="v110") as root:
        root["own"] = -ROWS[:5, :2]
    outer[1] = h5py.VirtualSource(".", "own", (5, 2))
    file = virtual(tmp_path / "outer", outer)
    np.testing.assert_array_equal(through(file)[0].v, [ROWS[1:, 1:3], -ROWS[:5, :2]])

    source(tmp_path / "odd", ROWS[:2])
    assert "another shape" in refused(file)
    h5py.File(tmp_path / "odd", "w").close()
    assert "v in odd" in refused(file)
    (tmp_path / "odd").unlink()
    assert "v in odd" in refused(file)


def test_sources_that_grow(tmp_path: Path) -> None:
    layout, end = h5py.VirtualLayout((6, 4), "f8", maxshape=(None, 4)), h5py.h5s.UNLIMITED
    for k in 0, 1:
        layout[k:end:2] = source(tmp_path / str(k), ROWS[k::2])[:end]
    file = virtual(tmp_path / "all", layout)
    np.testing.assert_array_equal(through(file)[0].v, ROWS)

    source(tmp_path / "0", ROWS[:4:2])
    assert "--fill missing" in refused(file)
    result, _ = through(file, options="--fill missing")
    np.testing.assert_array_equal(result.v, [*ROWS[:4], [np.nan] * 4, ROWS[5]])


def test_sources_that_are_numbered(tmp_path: Path) -> None:
    for k in range(3):
        source(tmp_path / f"%{k}", ROWS[2 * k : 2 * k + 2])
    space = h5py.h5s.create_simple((0, 4), (h5py.h5s.UNLIMITED, 4))
    space.select_hyperslab((0, 0), (h5py.h5s.UNLIMITED, 1), (2, 1), (2, 4))
    settings = h5py.h5p.create(h5py.h5p.DATASET_CREATE)
    settings.set_virtual(space, b"%%%b", b"v", h5py.h5s.create_simple((2, 4)))
    with h5py.File(tmp_path / "all", "w", libver="v110") as root:
        h5py.h5d.create(root.id, b"v", h5py.h5t.NATIVE_DOUBLE, space, dcpl=settings)
    np.testing.assert_array_equal(through(tmp_path / "all")[0].v, ROWS)


def test_more_sources_than_descriptors(tmp_path: Path) -> None:
    layout, name = h5py.VirtualLayout((300, 4), "f8"), new_name()
    for k in range(300):
        layout[k] = source(tmp_path / str(k), ROWS[0])
    file = virtual(tmp_path / "all", layout)
    run("prlimit", "--nofile=128", TARN, "import", file, "--var", "v", "--as", name)
    assert stats(name)["mean"] == 2.5


def test_external_storage(tmp_path: Path) -> None:
    parts = [(str(tmp_path / "a"), 8, 64), (str(tmp_path / "b"), 0, h5py.h5f.UNLIMITED)]
    with h5py.File(tmp_path / "all", "w") as root:
        root.create_dataset("v", data=ROWS, external=parts)
    np.testing.assert_array_equal(through(tmp_path / "all")[0].v, ROWS)
    (tmp_path / "b").write_bytes((tmp_path / "b").read_bytes()[:-1])
    assert "truncated" in refused(tmp_path / "all")


@pytest.mark.parametrize("kind", ["f4", "i2"])
def test_a_fill_value_with_no_attribute_is_in_doubt(tmp_path: Path, kind: str) -> None:
    with h5py.File(file := tmp_path / "in", "w") as root:
        root.create_dataset("v", (2,), kind, fillvalue=-999)[0] = 5
    assert "--fill missing" in refused(file)
    assert list(through(file, options="--fill data")[0].v) == [5, -999]
    np.testing.assert_array_equal(through(file, options="--fill missing")[0].v, [5, np.nan])


def test_netcdfs_default_fill_is_data_in_plain_hdf5(tmp_path: Path) -> None:
    with h5py.File(tmp_path / "in", "w") as root:
        root["v"] = np.array([1, 65535], "u2")
    assert list(through(tmp_path / "in")[0].v) == [1, 65535]


@pytest.mark.parametrize("kind", ["soft", "hard", "external"])
def test_a_link_to_a_group(tmp_path: Path, kind: str) -> None:
    def linked(target: str) -> Path:
        with h5py.File(tmp_path / "in", "w") as root:
            root["v"] = root["beside/w"] = root["inner/w"] = ROWS
            links = {"soft": h5py.SoftLink(target), "external": h5py.ExternalLink("in", target)}
            root["inner/link"] = links.get(kind, root[target])
        return tmp_path / "in"

    np.testing.assert_array_equal(through(linked("/beside"))[0].v, ROWS)
    for above in "/", "/inner":
        assert '"inner/link" is a link to a group that holds it' in refused(linked(above))
