"""A mistyped `tarn add` is refused or can be undone, and a proper one then works."""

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
