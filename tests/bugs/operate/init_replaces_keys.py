"""`tarn init` replaces no key that has lost its cluster.toml, but goes on after its own failure."""

from rig import SCRATCH, TARN, run, verdict

folder = SCRATCH / "setup"


def init():
    words = "--threads", 1, "--memory", "64M", "--nodes-per-host", 3, "127.0.0.1"
    return run(TARN, "init", "--dir", folder, *words).returncode


codes = [init()]
key = (folder / "node.key").read_bytes()
(folder / "cluster.toml").unlink()
codes += [init(), init()]
is_kept = (folder / "node.key").read_bytes() == key
(folder / ".creating").write_text("unfinished\n")
codes.append(init())
verdict(codes == [0, 1, 1, 0] and is_kept, f"it exited {codes}; the key was kept: {is_kept}")
