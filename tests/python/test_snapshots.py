"""One result comes from one state of the arrays, while another thread writes them."""

import itertools
import threading
from collections.abc import Iterator

import pytest
import tarn
import xarray as xr
from conftest import new_name


@pytest.fixture
def changing() -> Iterator[xr.DataArray]:
    """At each instant, all its elements are equal."""
    array = tarn.create(new_name(), (6, 5), dims=("time", "x"))
    done = threading.Event()

    def write() -> None:
        for value in itertools.takewhile(lambda _: not done.is_set(), itertools.count()):
            array[...] = value

    writer = threading.Thread(target=write)
    writer.start()
    yield tarn.open_dataarray(array.name)
    done.set()
    writer.join()


def test_variables_and_computed_coordinates(changing: xr.DataArray) -> None:
    data = xr.Dataset(
        {"least": changing.min("time"), "first": changing[0], "last": changing[-1]},
        {"most": changing.max("time"), "row": changing[2]},
    )
    for _ in range(5):
        saved = tarn.save(data, new_name()), tarn.save(data["least"], new_name()).to_dataset()
        for result in data, *saved:
            assert len({float(one[0]) for one in tarn.load(result).variables.values()}) == 1
