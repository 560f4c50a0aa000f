"""A prefix stands for the asker's own arrays, also for the operator, and whatever others have named theirs."""

from rig import SCRATCH, TARN, Cluster, must, undecided, verdict

cluster = Cluster()
keys = {}
for user in "ann", "bob":
    must(TARN, "user", "key", user, "--to", SCRATCH / user, env=cluster.env)
    keys[user] = {"TARN_CLUSTER": str(SCRATCH / user / "cluster.toml")}


def make(name, key):
    if cluster.python(f"import tarn; tarn.create({name!r}, (4,))[...] = 7", env=key).returncode:
        undecided(f"{name} was not made")


def bobs_after(*words, key=None):
    must(TARN, "share", "era5/", *words, env=cluster.env | (key or {}))
    return [line.split()[0] for line in cluster.tarn("ls", env=keys["bob"]).stdout.splitlines()]


make("era5/tas", {})
make("era5/tas-normal", keys["ann"])
seen = [bobs_after("--everybody", "--write")]
bob = cluster.python(
    "import tarn; a = tarn.open('era5/tas-normal'); print(a[0]); a[...] = 0", env=keys["bob"]
)
left = cluster.python("import tarn; print(tarn.open('era5/tas-normal')[0])", env=keys["ann"])
seen.append(bobs_after("--everybody", "--stop"))
make("era5/", keys["ann"])
seen.append(bobs_after("ann", "bob"))
seen.append(bobs_after("bob", key=keys["ann"]))
seen.append(bobs_after("ann", "bob", "--stop"))
seen.append(bobs_after("bob", "--stop", key=keys["ann"]))
verdict(
    not bob.stdout
    and left.stdout.strip() == "7.0"
    and seen == [["era5/tas"], [], ["era5/tas"], ["era5/", "era5/tas"], ["era5/"], []],
    f"Bob read {bob.stdout or 'nothing'} in Ann's array, which holds {left.stdout}. He saw {seen}",
)
