"""After one mistyped `tarn add`, no node can ever be added, drained or replaced again.

Promise: nodes can be added, drained and replaced (docs/guarantees.md, docs/operate/commands.md).
What happens: in a cluster with racks, the operator adds a second node on a host and forgets --rack. The catalog takes it; then
the command fails, as cluster.toml may not put one machine in two racks. Every later `tarn add` and `tarn drain`, even the one that
would take the mistake back, first tries to write that same list to cluster.toml, and fails before it does anything. The new node
can't be started either, as no file may list it.
Expected: the mistake is refused and changes nothing, or can be undone with `tarn drain`. A proper `tarn add` then works.
How often: always.
Cause: catalog::Roster::check and catalog::check(ChangeMembers) accept members that config::parse_cluster refuses, and
src/cli/membership.cpp, Membership::open, fails if refresh() can't write the file.
"""

# Open bug: expected to fail.

from _lab import Lab, free_port, said
from rig import verdict

lab = Lab(racks=True)
mistake = lab.tarn("add", "--host", lab.host(0), "--port", free_port([lab.host(0)]))
if len(lab.status()["nodes"]) > 3:
    undone = lab.tarn("drain", 3, limit=40)
    if undone.returncode:
        proper = lab.tarn(
            "add", "--host", lab.host(3), "--port", lab.port, "--rack", "rack0", "--replace", 1
        )
        verdict(
            False,
            f"`tarn add` without --rack exited {mistake.returncode} but added node 3. Now `tarn drain 3` says '{said(undone)[-60:]}', and a proper `tarn add --replace` exits {proper.returncode}",
        )
proper = lab.tarn("add", "--host", lab.host(3), "--port", lab.port, "--rack", "rack0")
verdict(
    proper.returncode == 0,
    f"the mistake exited {mistake.returncode}, and a proper `tarn add` then says: {said(proper)}",
)
