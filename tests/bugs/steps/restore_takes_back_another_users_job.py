"""`tarn restore DIR ARRAY --job NAME` leaves alone the array owner's own job of that name, which never wrote it."""

from _shared_cluster import Shared
from rig import SCRATCH, TARN, must, program, run, undecided, verdict

job = program(
    r"""
#include <tarn/tarn.hpp>
#include <iostream>
int main(int, char** words) try {
  const auto total = tarn::open<double, 1>(words[2]);
  for (int day = 0; day < std::stoi(words[3]); ++day)
    tarn::step(tarn::named(words[1] + ("/" + std::to_string(day))), [&] { total(0) += 1; });
  std::cout << double(total(0));
} catch (const tarn::Error& error) {
  std::cout << "an error: " << std::string(error.what()).substr(0, 120);
}
"""
)


def anns_total_after_restore(anns_job):
    cluster = Shared(3)
    ann, bob = cluster.env | cluster.user("ann"), cluster.env | cluster.user("bob")
    must(
        "/usr/bin/python3",
        "-c",
        "import tarn; tarn.create('lab/total', (1,)); tarn.create('ann/total', (1,))",
        env=ann,
    )
    must(TARN, "share", "lab/total", "bob", "--write", env=ann)
    backups = SCRATCH / f"backups-{anns_job}"
    for days in 2, 5:
        must(job, "daily", "lab/total", days, env=bob)
        must(job, anns_job, "ann/total", days, env=ann)
        if days == 2:
            must(TARN, "backup", backups, env=cluster.env)
    must(TARN, "rm", "lab/total", env=cluster.env)
    cluster.tarn("restore", backups, "lab/total", "--job", "daily")
    said = must(job, anns_job, "ann/total", 5, env=ann)
    if said != "5":
        run(TARN, "job", "accept", anns_job, env=ann)
        said += "...; after accepting it: " + must(job, anns_job, "ann/total", 5, env=ann)
    cluster.down()
    return said


if (said := anns_total_after_restore("other")) != "5":
    undecided(f"the control failed: {said}")
said = anns_total_after_restore("daily")
verdict(said == "5", f"Ann's job of 5 days gave {said}")
