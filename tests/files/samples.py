"""Makes small files exactly as given, and takes them through an import and an export."""

import json
import subprocess
from pathlib import Path
from typing import Any, TypeAlias

import netCDF4
import numpy as np
import xarray as xr
from conftest import TARN, new_name, refusal, run

Given: TypeAlias = tuple[str, Any, Any]  # Dimensions, stored values and attributes.


def netcdf(file: Path, variables: dict[str, Given], **file_attributes: Any) -> Path:
    """Dimensions are the root group's, but "x!" makes one in the variable's own group."""
    with netCDF4.Dataset(file, "w") as root:
        root.setncatts(file_attributes)
        for path, (dims, given, attributes) in variables.items():
            folder, _, name = path.rpartition("/")
            group, values = root.createGroup(folder) if folder else root, np.asarray(given)
            for dim, length in zip(dims.split(), values.shape, strict=True):
                if dim.endswith("!"):
                    group.createDimension(dim[:-1], length)
                elif dim not in root.dimensions and dim not in group.dimensions:
                    root.createDimension(dim, length)
            kind = str if values.dtype.kind == "U" else values.dtype
            variable = group.createVariable(
                name, kind, dims.replace("!", "").split(), fill_value=attributes.get("_FillValue")
            )
            variable.set_auto_maskandscale(False)
            variable.setncatts({key: attributes[key] for key in attributes if key != "_FillValue"})
            variable[...] = values
    return file


def edit_json(file: Path, **changes: Any) -> None:
    file.write_text(json.dumps(json.loads(file.read_text()) | changes))


def through(*files: Path, variable: str = "v", options: str = "") -> tuple[xr.Dataset, str]:
    """The export of an import, not decoded again, and the import's warnings."""
    name = new_name()
    command = [TARN, "import", *files, "--var", variable, "--as", name, *options.split()]
    done = subprocess.run([str(word) for word in command], capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    out = files[0].with_name("out.nc")
    run(TARN, "export", name, out, "--overwrite")
    return xr.load_dataset(out, decode_cf=False), done.stderr


def refused(*files: Path) -> str:
    return refusal("import", *files, "--var", "v", "--as", new_name())
