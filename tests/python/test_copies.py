"""Copies, tags and undelete, from Python and the command line."""

import json
from pathlib import Path

import numpy as np
import pytest
import tarn
import xarray as xr
from conftest import TARN, new_name, refusal, run

PLACES = 6000  # Too many for an attribute.


@pytest.fixture
def data() -> xr.Dataset:
    values = np.random.default_rng(1).random((3, PLACES))
    variables = {"tas": ("x", values[0], {"units": "K"}), "pr": ("x", values[1], {})}
    return xr.Dataset(variables, {"x": values[2]})


@pytest.fixture
def folder(data: xr.Dataset) -> str:
    name = new_name() + "/"
    tarn.save(data, name)
    return name


def expect(name: str, data: xr.Dataset) -> None:
    xr.testing.assert_identical(tarn.open_dataset(name).compute(), data)


def test_a_copy_has_the_labels_and_goes_its_own_way(folder: str, data: xr.Dataset) -> None:
    copy = new_name() + "/"
    run(TARN, "cp", folder, copy)
    tarn.open(folder + "tas")[0] = 5
    expect(copy, data)
    tarn.open(copy + "pr")[...] = 6
    assert tarn.open(folder + "pr")[1] == data["pr"][1]
    for name in tarn.names(folder):
        tarn.remove(name, now=True)
    expect(copy + "tas", data[["tas"]])


def test_a_tag_never_changes(folder: str, data: xr.Dataset, tmp_path: Path) -> None:
    run(TARN, "tag", folder, "v1")
    tag = folder + "tas@v1"
    for key in 0, ...:
        with pytest.raises(tarn.Error, match="never change"):
            tarn.open(tag)[key] = 1
    assert "never change" in refusal("set", tag, "units=m")
    tarn.save(data + 1, folder, mode="w")
    assert set(tarn.open_dataset(folder)) == {"tas", "pr"}
    assert run(TARN, "ls", folder).count("(tag)") == 2
    run(TARN, "rm", "--now", folder + "tas", folder + "pr")
    expect(folder + "@v1", data)
    run(TARN, "export", folder + "@v1", tmp_path / "v1.nc")
    xr.testing.assert_equal(xr.load_dataset(tmp_path / "v1.nc"), data)
    tarn.copy(folder + "@v1", folder)
    expect(folder, data)


def test_bad_names_are_refused_and_make_nothing(folder: str) -> None:
    other = new_name() + "/"
    tarn.copy(folder + "tas", other)
    assert "exists already" in refusal("cp", folder, other)
    assert "must end in /" in refusal("cp", folder, other + "x")
    assert "for tags" in refusal("cp", folder + "tas", other + "a@b")
    assert "for tags" in refusal("cp", folder, other + "x/@b")
    assert "no arrays under" in refusal("cp", other + "x/", other)
    assert "Tarn's own" in refusal("cp", folder, ".pending/")
    assert "no @ or /" in refusal("tag", other, "a/b")
    with pytest.raises(tarn.Error, match="for tags"):
        tarn.rename(other + "tas", other + "tas@b")
    assert tarn.names(other) == [other + "tas"]


def test_what_was_last_removed_or_replaced_comes_back(folder: str, data: xr.Dataset) -> None:
    tarn.save(data + 1, folder, mode="w")
    assert "--as" in refusal("undelete", folder)
    for name in tarn.names(folder):
        tarn.remove(name)
    assert len(json.loads(run(TARN, "ls", "--deleted", "--json", folder))) == 4
    run(TARN, "undelete", folder, "--as", folder + "newer/")
    xr.testing.assert_equal(tarn.open_dataset(folder + "newer/").compute(), data + 1)
    tarn.undelete(folder)
    expect(folder, data)
    assert tarn.deleted(folder) == []


def test_removing_now_keeps_nothing(folder: str) -> None:
    run(TARN, "rm", folder + "tas")
    run(TARN, "rm", "--now", folder + "tas", folder + "pr")
    assert "nothing that was removed" in refusal("undelete", folder)
