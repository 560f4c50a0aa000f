"""A task that ignores the status of `os.system` saves the tool's result, or nothing."""

from _user_script import script
from rig import Cluster, verdict

seen = script(
    Cluster(),
    """
import tempfile
def without_first_cell(chunk):
    with tempfile.NamedTemporaryFile() as file:
        chunk.tofile(file.name)
        os.system(f"dd if=/dev/zero of={file.name} bs=8 count=1 conv=notrunc status=none")
        return np.fromfile(file.name).reshape(chunk.shape)
tarn.save(field(), "v")
days = tarn.open_dataarray("v", chunks={"time": 1})
try:
    saved = tarn.save(xr.apply_ufunc(without_first_cell, days, dask="parallelized", output_dtypes=[float]), "result")
    say(right=not saved.values[:, 0, 0].any(), saw="it was saved")
except PermissionError as error:
    say(right=not tarn.names("result"), saw=str(error))
""",
)
verdict(seen["right"], seen["saw"])
