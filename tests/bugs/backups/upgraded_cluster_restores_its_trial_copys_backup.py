"""A backup by an adopted copy hides none that the original took with 1938d077."""

from _nodes import prepare
from _release import adopted
from rig import TARN, Cluster, must, verdict

trial = adopted("1938d077")
folder = trial.dir / "backups"
prepare(trial, "tarn.open('counts')[0] = 999")
must(TARN, "backup", folder, env=trial.env)
other = Cluster()
tries = [other.tarn("restore", folder, *names) for names in ([], ["counts", "--as", "back"])]
verdict(
    all("Choose one with --backup" in done.stderr for done in tries),
    " ".join(done.stdout + done.stderr for done in tries),
)
