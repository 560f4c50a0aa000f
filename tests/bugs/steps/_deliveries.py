"""Members that save a result a day, and another program that uses up those of the member B."""

from _user_script import script
from rig import Cluster


def member(cluster: Cluster, name: str, days: int, first: str = "forcing") -> None:
    script(
        cluster,
        f"""
tarn.step(lambda: tarn.save(field(), "{first}"), name="{first}")
try:
    for day in range({days}): tarn.step(lambda: tarn.save(xr.DataArray([1]), f"{name}/{{day}}"), name=f"{name}/{{day}}")
except tarn.Error: pass
say()""",
    )


def deliver(cluster: Cluster) -> list[str]:
    """Gives the days that have been delivered to a file so far."""
    return script(
        cluster,
        """
with open("delivered", "a") as file:
    for name in tarn.names("B/"): print(name, file=file); tarn.remove(name)
say(days=open("delivered").read().split())""",
    )["days"]
