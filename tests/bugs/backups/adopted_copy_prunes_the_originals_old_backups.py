"""A cluster adopted from a copy prunes the backups that the original took with 1938d077 only if asked."""

from _release import adopted
from rig import TARN, must, verdict

copy = adopted("1938d077")
backups = copy.dir / "backups"
must(TARN, "backup", backups, env=copy.env)
said = must(TARN, "backup", backups, "--prune", 1, env=copy.env)
back = copy.tarn("restore", backups, "counts", "--as", "earlier", "--backup", 1)
asked = must(TARN, "backup", backups, "--prune", 1, "--all-clusters", env=copy.env)
verdict(back.returncode == 0 and "Kept 1 of 2" in asked, said + back.stderr + asked)
