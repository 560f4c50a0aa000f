"""An array that 0.3.0 named with an `@` can't be replaced or copied with its prefix, nor undeleted or restored by its name.

Promise: CHANGELOG.md, "`@` in an array's name now marks a tag. Choose other names for new arrays. Existing ones still work".
docs/program/copies.md, "The owner or the operator can bring back the last array that had a name". docs/operate/backups.md,
"To restore some arrays, name them as NAME".
What happens: after the upgrade, `tarn.save(x, "era/t@850", mode="w")` is refused, and so is all of `tarn cp era/ trial/`.
Of a removed `runs/@home`, which `tarn ls --deleted` lists, `tarn undelete` says that nothing is kept, and `tarn restore`
that the backup doesn't have it.
Expected: all four work, as they do for names without an `@`.
How often: always.
Cause (read): Selection's constructor in src/store/catalog/selection.cpp takes `X/@Y` for a prefix and a tag, even if an array
has that very name. src/files/labels/new_array.cpp and check_names_given in src/store/catalog/service.cpp refuse a name that
exists already, and Directory::copies_for one whose `@` comes from the original.
"""

# Open bug: expected to fail.

from _upgrade import Upgraded
from rig import SCRATCH, undecided, verdict

cluster = Upgraded(3)
names = ["plain/t850", "jobs/home", "era/t@850", "runs/@home"]
if cluster.python(
    f"import tarn\nfor name in {names}: tarn.create(name, (4, 5), dims=('y', 'x'))[...] = 1"
).returncode:
    undecided("the old release made no arrays")
cluster.upgrade()
if cluster.tarn("backup", SCRATCH / "backups").returncode:
    undecided("no backup was taken")


def failures(first: str, second: str) -> list[str]:
    prefix = first.split("/")[0] + "/"
    done = {
        "replace": cluster.python(
            f"import tarn\ntarn.save(tarn.open_dataarray('{first}') + 1, '{first}', mode='w')"
        ),
        "cp": cluster.tarn("cp", prefix, "trial/" + prefix),
        "rm": cluster.tarn("rm", second),
        "undelete": cluster.tarn("undelete", second),
        "rm --now": cluster.tarn("rm", "--now", second),
        "restore": cluster.tarn("restore", SCRATCH / "backups", second),
    }
    print(*(one.stderr.splitlines()[-1] for one in done.values() if one.returncode), sep="\n")
    return [what for what, one in done.items() if one.returncode]


if failed := failures(*names[:2]):
    undecided(f"with plain names, these fail: {failed}")
failed = failures(*names[2:])
verdict(not failed, f"with an @, these fail: {failed}")
