"""Joins that would put values at the wrong place or time, beside like ones that must work."""

from pathlib import Path
from typing import Any

import numpy as np
import pytest
from samples import Given, netcdf, refused, through

DAYS = {"units": "days since 2000-01-01"}


@pytest.mark.parametrize(
    "origin", ["31-01-20", "1-2-2020", "2000-13", "200002", "2000-01-02-06", "2000-01-02 25:00"]
)
def test_an_origin_with_another_reading(tmp_path: Path, origin: str) -> None:
    files = [
        netcdf(tmp_path / str(k), {"time": ("time", [0], units), "v": ("time", [1.0], {})})
        for k, units in enumerate([DAYS, {"units": f"days since {origin}"}])
    ]
    assert "are not of the form" in refused(*files)


@pytest.mark.parametrize("mark", [50.0, -9999, 1e10, 1e20])
def test_what_passes_for_rounding_in_a_curved_grid(tmp_path: Path, mark: float) -> None:
    def day(k: int, lat: Any) -> Path:
        lat = lat.astype("f4")
        lat[-1] = mark
        variables: dict[str, Given] = {
            "time": ("time", [k], DAYS),
            "lat": ("y x", lat, {}),
            "v": ("time y x", np.ones((1, 6, 6)), {"coordinates": "lat"}),
        }
        return netcdf(tmp_path / str(k), variables)

    y, x = np.mgrid[:6, :6]
    lat = (45.1 + y / 100 + x / 1e5).astype("f4")
    assert through(day(0, lat), day(1, np.nextafter(lat, 90)))[0].v.shape == (2, 6, 6)
    assert "different values" in refused(day(0, lat), day(1, lat + 0.002))
    # Here the last bits are as large as the cells.
    fine = (45.1 + y * 8e-6).astype("f4")
    assert "different values" in refused(day(0, fine), day(1, np.nextafter(fine, 90)))


def test_two_domains_of_wrf(tmp_path: Path) -> None:
    def hour(k: int, centre: float) -> Path:
        times = np.array([list(f"2021-07-14_{k:02}:00:00")], "S1")
        variables: dict[str, Given] = {"Times": ("Time n", times, {}), "v": ("Time x", [[k]], {})}
        return netcdf(tmp_path / str(k), variables, MAP_PROJ=1, CEN_LAT=centre)

    assert through(hour(12, 40.0), hour(6, 40.0))[0].v.values.tolist() == [[6], [12]]
    assert "CEN_LAT" in refused(hour(0, 40.0), hour(6, 55.0))


def test_land_points_keep_their_grid(tmp_path: Path) -> None:
    variables: dict[str, Given] = {
        "lat": ("lat", [10.0, 20.0], {}),
        "lon": ("lon", [0.0, 5.0], {}),
        "land": ("land", [0, 3], {"compress": "lat lon"}),
        "v": ("land", [1.0, 2.0], {}),
    }
    assert list(through(netcdf(tmp_path / "in", variables))[0].lat) == [10, 20]


def days_with(folder: Path, key: str, *texts: str) -> list[Path]:
    return [
        netcdf(folder / str(k), {"time": ("time", [k], DAYS), "v": ("time", [1.0], {key: text})})
        for k, text in enumerate(texts)
    ]


@pytest.mark.parametrize(
    ("key", "text", "same", "other"),
    [
        ("units", "degrees_north", "degree_N", "degrees_east"),
        ("units", "degreesE", "degrees", "degrees_true"),
        ("units", "m/rad", "m radian-1", "m rad"),
        ("units", "rad2 s-1", "sr/s", "rad s-1"),
        ("units", "m2 s degree-1", "m2 s/degrees", "m2 s"),
        ("crs", "EPSG:4326", "epsg:4326", "epsg:4269"),
        ("crs", "+init=epsg:32633", 'PROJCS["UTM 33N",AUTHORITY["EPSG","32633"]]', "EPSG:32634"),
        ("proj:code", "EPSG:3031", "urn:ogc:def:crs:EPSG::3031", "ESRI:3031"),
    ],
)
def test_only_spellings_of_one_thing_join(
    tmp_path: Path, key: str, text: str, same: str, other: str
) -> None:
    assert through(*days_with(tmp_path, key, text, same))[0].v.attrs[key] == text
    assert other in refused(*days_with(tmp_path, key, text, other))


@pytest.mark.parametrize("marks", [{"units": "degrees_north"}, {"units": "m", "axis": "Y"}])
def test_images_with_a_time_for_each_line(tmp_path: Path, marks: Any) -> None:
    def image(k: int, lines: Any) -> Path:
        variables: dict[str, Given] = {
            "y": ("y", lines, marks),
            "scanned": ("y", [k, k + 0.5], DAYS),
            "v": ("y x", np.full((2, 3), k), {"coordinates": "scanned"}),
        }
        return netcdf(tmp_path / str(k), variables)

    assert list(through(image(0, [10, 20]), image(1, [30, 40]))[0].y) == [10, 20, 30, 40]
    assert "would come twice" in refused(image(0, [0.1, 0.2]), image(1, np.array([0.1, 0.2], "f4")))
