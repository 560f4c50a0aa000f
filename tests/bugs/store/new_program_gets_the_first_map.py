"""A program finds the cluster though a node that has just restarted gives it the map of founders that are long gone."""

from _nodes import VALUES, kill, prepare, replicas, settle, start
from rig import TARN, Cluster, must, undecided, verdict

cluster = Cluster(3)
prepare(cluster, "tarn.create('a', (10,), 'int64')[3] = 7")
for node in range(3):
    must(TARN, "add", "--replace", node, env=cluster.env)
must(TARN, "add", env=cluster.env)
must("sleep", 7)
settle(cluster)
must("sleep", 2)
restarted = min({3, 4, 5, 6} - replicas(cluster)["catalog"])


def failures(restarts: int) -> list[str]:
    programs = []
    for turn in range(max(restarts, 1)):
        ready = [
            cluster.start(
                "/usr/bin/python3",
                "-c",
                VALUES
                + """
print(flush=True), input()
try: print(tarn.open('a')[3])
except tarn.Error as error: print(error)
""",
            )
            for _ in range(8)
        ]
        for program in ready:
            program.stdout.readline()
        if restarts:
            kill(cluster, restarted)
            start(cluster, restarted)
        for program in ready:
            print(file=program.stdin, flush=True)
        must("sleep", 2)
        programs += ready
    return [
        said for program in programs if (said := program.communicate(timeout=80)[0].strip()) != "7"
    ]


if control := failures(0):
    undecided(f"with no restart: {control[0]}")
failed = failures(3)
verdict(
    not failed,
    f"{len(failed)} of 24 programs failed" + "".join(f", as in: {said}" for said in failed[:1]),
)
