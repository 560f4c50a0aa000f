"""`tarn undelete` brings back an owner's last array of that name, whoever removed it."""

from rig import SCRATCH, TARN, Cluster, must, verdict

cluster = Cluster()
must(TARN, "user", "key", "ann", "--to", SCRATCH / "ann", env=cluster.env)
operator = cluster.env
ann = cluster.env | {"TARN_CLUSTER": str(SCRATCH / "ann/cluster.toml")}


def python(source: str) -> str:
    return must("/usr/bin/python3", "-c", "import tarn\n" + source, env=ann).strip()


def undeleted(name: str, first_remover: dict, last_remover: dict, asker: dict) -> str:
    for value, remover in ((1, first_remover), (2, last_remover)):
        python(f"tarn.create('{name}', (4,), 'int64')[...] = {value}")
        must(TARN, "rm", name, env=remover)
    must(TARN, "undelete", name, env=asker)
    return python(f"print(tarn.open('{name}')[0])")


hers = undeleted("tas", ann, operator, ann)
operators = undeleted("pr", operator, ann, operator)
verdict(
    hers == operators == "2",
    f"the last array held 2; Ann's undelete gave {hers}, and the operator's {operators}",
)
