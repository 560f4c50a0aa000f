"""An array that 0.3.0 named with an `@` can be replaced, copied with its prefix, undeleted and restored."""

from rig import BIN, SCRATCH, TARN, Cluster, must, undecided, verdict

cluster = Cluster(3)
must(TARN, "user", "key", "ann", "--to", "ann", env=cluster.env)
ann = cluster.env | {"TARN_CLUSTER": f"{SCRATCH}/ann/cluster.toml"}
names = ["plain/t850", "jobs/home", "era/t@850", "runs/@home"]
for name in names:
    must(
        "/usr/bin/python3",
        "-c",
        "import tarn\ntarn.create('new', (4, 5), dims=('y', 'x'))[...] = 1",
        env=ann,
    )
    must(BIN / "backup-old-name", cluster.env["TARN_CLUSTER"], "new", name)
if cluster.tarn("backup", SCRATCH / "backups").returncode:
    undecided("no backup was taken")


def failures(first: str, second: str) -> list[str]:
    prefix = first.split("/")[0] + "/"
    done = {
        "replace": cluster.python(
            f"import tarn\ntarn.save(tarn.open_dataarray('{first}') + 1, '{first}', mode='w')",
            env=ann,
        ),
        "cp": cluster.tarn("cp", prefix, "trial/" + prefix, env=ann),
        "rm": cluster.tarn("rm", second, env=ann),
        "undelete": cluster.tarn("undelete", second, env=ann),
        "rm --now": cluster.tarn("rm", "--now", second),
        "restore": cluster.tarn("restore", SCRATCH / "backups", second),
    }
    print(*(one.stderr.splitlines()[-1] for one in done.values() if one.returncode), sep="\n")
    return [what for what, one in done.items() if one.returncode]


if failed := failures(*names[:2]):
    undecided(f"with plain names, these fail: {failed}")
failed = failures(*names[2:])
verdict(not failed, f"with an @, these fail: {failed}")
