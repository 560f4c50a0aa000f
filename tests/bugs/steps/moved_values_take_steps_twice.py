"""Named steps are not saved again in values that went through NumPy, a file, an assignment or an append."""

from _job import run_job, tarn
from _user_script import script
from rig import SCRATCH, Cluster, verdict

WAYS = {
    "numpy": "tarn.save(xr.DataArray(np.array(old[...].tolist())), 'new')",
    "loaded export": "tarn.save(xr.load_dataarray('total.nc'), 'new')",
    "assignment": "tarn.create('new', 4096, 'int64')[...] = old",
    "append": """tarn.save(xr.DataArray([2], dims='x'), 'new', append_dim='x')
tarn.save(xr.DataArray(old[1:], dims='x'), 'new', append_dim='x')""",
}
cluster, totals = Cluster(), {}
for way, text in WAYS.items():
    run_job(cluster, 2)
    (SCRATCH / "total.nc").unlink(missing_ok=True)
    tarn(cluster, "export", "total", "total.nc")
    script(
        cluster,
        f"old = tarn.open('total')\n{text}\ntarn.remove('total'); tarn.rename('new', 'total'); say()",
    )
    totals[way] = run_job(cluster, 2)[1]
    tarn(cluster, "rm", "total")
    tarn(cluster, "job", "forget", "job")
verdict(set(totals.values()) == {2}, f"two days total {totals}")
