"""Zarr stores. Debian's zarr writes version 2, and those of version 3 are put together here."""

import base64
import json
import shutil
import struct
from pathlib import Path
from typing import Any

import h5py
import numcodecs
import numpy as np
import pytest
import xarray as xr
import zarr
from conftest import TARN, imported, refusal, run, stats
from samples import edit_json, refused, through

VALUES = np.arange(5 * 7 * 9, dtype="f4").reshape(5, 7, 9)
BYTES = {"name": "bytes", "configuration": {"endian": "little"}}


def values_in(store: Path) -> Any:
    run(TARN, "export", imported(store), store.with_name("out.nc"))
    return xr.load_dataarray(store.with_name("out.nc")).values


@pytest.mark.parametrize(
    "options",
    [
        {"compressor": None},
        {"compressor": numcodecs.Zstd(), "order": "F"},
        {"compressor": numcodecs.Blosc("zstd", shuffle=2), "dtype": ">i2"},
        {"compressor": numcodecs.Blosc(), "dimension_separator": "/"},
        {"compressor": numcodecs.GZip(), "dtype": "u8"},
        {"compressor": numcodecs.Zlib(), "filters": [numcodecs.Shuffle(4)]},
        {"compressor": numcodecs.LZ4()},
        {"compressor": numcodecs.BZ2(), "filters": [numcodecs.Delta("f4")]},
        {"compressor": numcodecs.LZMA(), "filters": [numcodecs.Delta("i4", "i2")], "dtype": "i4"},
        {"compressor": numcodecs.Zstd(), "filters": [numcodecs.Quantize(2, "f4")]},
        {"compressor": numcodecs.CRC32(), "filters": [numcodecs.AsType(">f8", "f4")]},
        {"compressor": numcodecs.Adler32()},
    ],
)
def test_version_2(tmp_path: Path, options: dict[str, Any]) -> None:
    store = tmp_path / "in.zarr"
    array = zarr.open_group(store).array("v", VALUES, chunks=(2, 3, 4), **options)
    np.testing.assert_array_equal(values_in(store), VALUES)

    chunk = store / "v" / options.get("dimension_separator", ".").join("111")
    chunk.write_bytes(chunk.read_bytes()[:-2])
    assert "truncated" in refusal("import", store, "--var", "v", "--as", "cut")
    chunk.unlink()
    assert stats(imported(store / "v"))["mean"] == pytest.approx(array[:].mean())


def test_version_2_from_xarray(tmp_path: Path) -> None:
    values = np.where(VALUES > 100, np.nan, VALUES + 1)
    field = xr.DataArray(values, name="v", attrs={"odd": np.nan, "quoted": 'a "NaN'})
    field.encoding = {"dtype": "i2", "scale_factor": 0.5, "_FillValue": 0, "chunks": (1, 7, 9)}
    field.to_dataset().to_zarr(tmp_path / "in.zarr")
    (tmp_path / "in.zarr/v/4.0.0").unlink(missing_ok=True)
    np.testing.assert_array_equal(values_in(tmp_path / "in.zarr"), values)


@pytest.mark.parametrize("kind", ["f4", "i4"])
def test_an_absent_chunk_with_no_fill_value_is_in_doubt(tmp_path: Path, kind: str) -> None:
    store = tmp_path / "in.zarr"
    zarr.open_group(store).create("v", shape=3, chunks=2, dtype=kind, fill_value=None)[:2] = 0, 7
    assert "--fill data" in refused(store)
    assert list(through(store, options="--fill data")[0].v) == [0, 7, 0]
    np.testing.assert_array_equal(through(store, options="--fill missing")[0].v, [0, 7, np.nan])


@pytest.mark.parametrize("fill", [0, np.nan])
def test_copied_attributes_make_no_export(tmp_path: Path, fill: float) -> None:
    zarr.open_group(tmp_path / "in.zarr").array("v", [1.0, 2.0], fill_value=None)
    run(TARN, "export", imported(tmp_path / "in.zarr"), tmp_path / "export.zarr")
    old = zarr.open_array(tmp_path / "export.zarr/v")
    new = zarr.open_group(tmp_path / "new.zarr").full("v", fill, shape=2, chunks=old.chunks)
    new.attrs.update(old.attrs)
    # With the names of its dimensions, a fill value of 0 may be xarray's mark or Zarr's default.
    assert fill != 0 or "--fill data" in refused(tmp_path / "new.zarr")
    result, _ = through(tmp_path / "new.zarr", options="--fill data")
    np.testing.assert_array_equal(result.v, [fill, fill])


def test_refusals(tmp_path: Path) -> None:
    group = zarr.open_group(tmp_path)
    group.array("b64", VALUES, compressor=numcodecs.Base64())
    group.array("g/bits", VALUES > 0, filters=[numcodecs.PackBits()])
    group.array("half", VALUES, dtype="f2")
    group.array("cut", VALUES)
    (tmp_path / "cut/.zarray").write_text('{"shape": [5,')
    for variable, message in {
        "b64": 'unsupported codec "base64"',
        "g/bits": 'unsupported codec "packbits"',
        "half": "holds f2",
        "cut": "truncated, or is not JSON",
        "v": "It has: b64, cut, g/bits, half",
    }.items():
        assert message in refusal("import", tmp_path, "--var", variable, "--as", "a")


def write_version_3(store: Path, codecs: list[Any], files: dict[str, bytes], **more: Any) -> Path:
    metadata = {
        "zarr_format": 3,
        "node_type": "array",
        "shape": VALUES.shape,
        "data_type": "float32",
        "chunk_grid": {"name": "regular", "configuration": {"chunk_shape": [6, 7, 9]}},
        "chunk_key_encoding": {"name": "default"},
        "fill_value": "0x7fc00000",
        "codecs": codecs,
    }
    for key, contents in (files | {"zarr.json": json.dumps(metadata | more).encode()}).items():
        (store / key).parent.mkdir(parents=True, exist_ok=True)
        (store / key).write_bytes(contents)
    return store


def with_crc32c(data: bytes) -> bytes:
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ (0x82F63B78 if crc & 1 else 0)
    return data + struct.pack("<I", crc ^ 0xFFFFFFFF)


def test_version_3_codecs(tmp_path: Path) -> None:
    chunk = np.resize(VALUES, (6, 7, 9)).transpose(2, 0, 1).astype(">f4").tobytes()
    store = write_version_3(
        tmp_path / "v.zarr",
        [
            {"name": "transpose", "configuration": {"order": [2, 0, 1]}},
            {"name": "bytes", "configuration": {"endian": "big"}},
            {"name": "gzip", "configuration": {"level": 1}},
            "crc32c",
        ],
        {"0.0.0": with_crc32c(numcodecs.GZip().encode(chunk))},
        chunk_key_encoding={"name": "v2"},
        attributes={"_FillValue": base64.b64encode(struct.pack("<d", 3)).decode()},
    )
    np.testing.assert_array_equal(values_in(store), np.where(VALUES == 3, np.nan, VALUES))


@pytest.mark.parametrize("location", ["start", "end"])
def test_version_3_shards(tmp_path: Path, location: str) -> None:
    first, last = VALUES[:2].tobytes(), np.resize(VALUES[4], (2, 7, 9)).tobytes()
    base = 52 if location == "start" else 0
    absent = 2**64 - 1
    entries = [base + len(last), len(first), absent, absent, base, len(last)]
    index = with_crc32c(struct.pack("<6Q", *entries))
    shard = index + last + first if location == "start" else last + first + index
    configuration = {
        "chunk_shape": [2, 7, 9],
        "codecs": [BYTES],
        "index_codecs": [BYTES, {"name": "crc32c"}],
        "index_location": location,
    }
    codecs = [{"name": "sharding_indexed", "configuration": configuration}]
    store = write_version_3(tmp_path / "v.zarr", codecs, {"c/0/0/0": shard})
    expected = VALUES.copy()
    expected[2:4] = np.nan
    np.testing.assert_array_equal(values_in(store), expected)

    (store / "c/0/0/0").write_bytes(shard[:-1])
    assert "truncated" in refusal("import", store, "--var", "v", "--as", "cut")


def test_what_may_mean_something_else_is_refused(tmp_path: Path) -> None:
    cases: dict[str, dict[str, Any]] = {
        'extension "warp"': {"warp": {"name": "spiral"}},
        "zarr_format 4": {"zarr_format": 4},
        "fill_value 300 does not fit int8": {"data_type": "int8", "fill_value": 300},
    }
    for message, more in cases.items():
        store = write_version_3(tmp_path / "v.zarr", [BYTES], {}, **more)
        assert message in refusal("import", store, "--var", "v", "--as", "a")
    store = write_version_3(tmp_path / "v.zarr", [BYTES], {}, note={"must_understand": False})
    assert np.isnan(values_in(store)).all()


def test_two_axes_of_one_name_and_different_lengths_are_not_exported(tmp_path: Path) -> None:
    store = write_version_3(tmp_path / "v.zarr", [BYTES], {}, dimension_names=["t", "x", "t"])
    assert "different lengths" in refusal("export", imported(store), tmp_path / "out.nc")


def test_nested_chunks_that_the_metadata_does_not_mention(tmp_path: Path) -> None:
    store = tmp_path / "in.zarr"
    zarr.open_group(store).array("v", VALUES, chunks=(2, 3, 4), dimension_separator="/")
    edit_json(store / "v/.zarray", dimension_separator=None)
    np.testing.assert_array_equal(values_in(store), VALUES)
    edit_json(store / "v/.zarray", dimension_separator=".")
    assert "stored as 0/0/0" in refused(store)


@pytest.mark.parametrize(
    "change",
    [
        {"order": "f"},
        {"dimension_separator": "_"},
        {"shape": [5, 7, 8.5]},
        {"fill_value": "1,5"},
        {"dtype": "ff4"},
    ],
)
def test_metadata_is_not_guessed_at(tmp_path: Path, change: dict[str, Any]) -> None:
    zarr.open_group(tmp_path / "in.zarr").array("v", VALUES)
    edit_json(tmp_path / "in.zarr/v/.zarray", **change)
    assert f"its {next(iter(change))}" in refused(tmp_path / "in.zarr")


@pytest.mark.parametrize("version", [2, 3])
def test_attributes_keep_their_types(tmp_path: Path, version: int) -> None:
    attributes = {"tags": ["a"], "ok": True, "source": {"run": 1}, "none": [], "mixed": [1, "a"]}
    zarr.open_group(tmp_path / "in.zarr").array("v", VALUES).attrs.update(attributes)
    out = tmp_path / "out.zarr"
    run(TARN, "export", imported(tmp_path / "in.zarr"), out, "--zarr-version", version)
    run(TARN, "export", imported(out), out, "--overwrite")
    assert attributes.items() <= dict(zarr.open(out / "v").attrs).items()


def test_lists_in_the_conventions_attributes(tmp_path: Path) -> None:
    group = zarr.open_group(tmp_path / "in.zarr")
    group.array("lat", [50, 51]).attrs["_ARRAY_DIMENSIONS"] = ["x"]
    group.array("pm2.5", [1.0, -9]).attrs.update(
        _ARRAY_DIMENSIONS=["x"], coordinates=["lat"], missing_value=[np.nan, -9]
    )
    result = through(tmp_path / "in.zarr/pm2.5", variable="pm2.5")[0]
    np.testing.assert_array_equal(result.v, [1, np.nan])
    assert result.v.attrs["coordinates"] == "lat" and list(result.lat) == [50, 51]


def test_a_fill_value_that_no_attribute_calls_missing_needs_a_choice(tmp_path: Path) -> None:
    store = write_version_3(tmp_path / "v.zarr", [BYTES], {}, fill_value=-9999)
    assert "holds -9999" in refused(store)
    assert (through(store, options="--fill data")[0].v == -9999).all()
    assert through(store, options="--fill missing")[0].v.isnull().all()


@pytest.mark.parametrize(("dtype", "stored"), [("<f8", "<i2"), ("<f4", "<u2"), (">f8", ">f4")])
def test_fixed_scale_and_offset(tmp_path: Path, dtype: str, stored: str) -> None:
    packing = numcodecs.FixedScaleOffset(offset=-3, scale=30, dtype=dtype, astype=stored)
    group = zarr.open_group(tmp_path / "in.zarr")
    array = group.array("v", VALUES / 7, dtype=dtype, filters=[packing], fill_value=None)
    np.testing.assert_array_equal(values_in(tmp_path / "in.zarr"), array[:])


def test_fletcher32_as_hdf5_computes_it(tmp_path: Path) -> None:
    with h5py.File(tmp_path / "a.h5", "w") as file:
        made = file.create_dataset("v", data=VALUES / 7, chunks=VALUES.shape, fletcher32=True)
        chunk = made.id.read_direct_chunk((0, 0, 0))[1]
    store = tmp_path / "in.zarr"
    zarr.open_group(store).array("v", VALUES)
    edit_json(store / "v/.zarray", compressor={"id": "fletcher32"})
    (store / "v/0.0.0").write_bytes(chunk)
    np.testing.assert_array_equal(values_in(store), VALUES / 7)
    (store / "v/0.0.0").write_bytes(b"1" + chunk[1:])
    assert "damaged" in refused(store)


@pytest.mark.parametrize("size", ["4", "0"])
def test_a_shuffle_as_netcdf_writes_it(tmp_path: Path, size: str) -> None:
    store = tmp_path / "in.zarr"
    zarr.open_group(store).array("v", VALUES, filters=[numcodecs.Shuffle(4)])
    edit_json(store / "v/.zarray", filters=[{"id": "shuffle", "elementsize": size}])
    np.testing.assert_array_equal(values_in(store), VALUES)


@pytest.mark.parametrize("unit", ["ns", "s", "D"])
def test_dates(tmp_path: Path, unit: str) -> None:
    dates = np.array(["1970-01-01", "2024-02-29T01:02:03.000000001"], "M8[ns]").astype(
        f"M8[{unit}]"
    )
    group = zarr.open_group(tmp_path / "in.zarr")
    for name, values in {"v": np.ones(2), "time": dates}.items():
        group.array(name, values).attrs["_ARRAY_DIMENSIONS"] = ["time"]
    result, warnings = through(tmp_path / "in.zarr")
    assert (list(result.time.values), warnings) == (list(dates.view("i8")), "")
    np.testing.assert_array_equal(xr.decode_cf(result).time, dates)


def test_dates_in_version_3(tmp_path: Path) -> None:
    hours = {"name": "numpy.datetime64", "configuration": {"unit": "h", "scale_factor": 1}}
    store = write_version_3(tmp_path / "v.zarr", [BYTES], {}, data_type=hours, fill_value="NaT")
    result = through(store)[0].v
    assert result.units == "hours since 1970-01-01" and result.isnull().all()


@pytest.mark.parametrize("folder", [".", "in.zarr"])
def test_a_deflated_zip(tmp_path: Path, folder: str) -> None:
    expected = xr.DataArray(VALUES, {"t": range(5), "y": range(7), "x": range(9)}, name="v")
    expected.to_dataset().to_zarr(tmp_path / "in.zarr", encoding={"v": {"chunks": (2, 3, 4)}})
    root = tmp_path / "in.zarr" if folder == "." else tmp_path
    file = Path(shutil.make_archive(str(tmp_path / "store"), "zip", root, folder))
    xr.testing.assert_equal(through(file)[0].v, expected)
    file.write_bytes(file.read_bytes()[:-30])
    assert "zip file that is truncated" in refused(file)


@pytest.mark.filterwarnings("ignore:Duplicate name")
def test_a_zip_that_was_rewritten_or_damaged(tmp_path: Path) -> None:
    file = tmp_path / "in.zip"
    with zarr.ZipStore(file, mode="w") as store:
        zarr.open_group(store).array("v", VALUES + 1, compressor=None)[:] = VALUES
    np.testing.assert_array_equal(values_in(file), VALUES)
    file.write_bytes(file.read_bytes().replace(VALUES.tobytes(), (VALUES * 2).tobytes()))
    assert "damaged" in refused(file)
