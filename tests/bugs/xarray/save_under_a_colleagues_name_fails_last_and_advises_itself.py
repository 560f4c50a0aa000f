"""A save under a colleague's name is refused before any work, with advice that can be followed."""

from rig import SCRATCH, Cluster, undecided, verdict

cluster = Cluster()
for user in ("ann", "bob"):
    if cluster.tarn("user", "key", user, "--to", SCRATCH / user).returncode:
        undecided("no key was issued")


def python(user: str, source: str) -> str:
    done = cluster.python(source, env={"TARN_CLUSTER": str(SCRATCH / user / "cluster.toml")})
    if done.returncode:
        undecided(done.stderr[-300:])
    return done.stdout


python("ann", 'import tarn; tarn.create("python/normal", (4,))')
*times, said = python(
    "bob",
    """
import time, tarn

tarn.create("bob/tas", (1000, 90, 180), "float32", dims=("time", "lat", "lon"))[:, 0, 0] = 1
work = tarn.open_dataarray("bob/tas").rolling(time=200).mean().max("time")
for name in ("bob/normal", "python/normal"):
    start, said = time.monotonic(), "saved"
    try:
        tarn.save(work, name, mode="w")
    except tarn.Error as error:
        said = str(error)
    print(f"{time.monotonic() - start:.2f}")
print(said)
""",
).splitlines()
whole, refused = map(float, times)
verdict(
    said != "saved" and 'mode="w"' not in said and refused < max(whole / 3, 0.5),
    f"the work takes {whole} s, and the refusal came after {refused} s: {said}",
)
