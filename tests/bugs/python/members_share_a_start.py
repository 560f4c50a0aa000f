"""Members or forecast steps are appended though they share a start date: their axis has a coordinate of its own, which rises."""

from _script import check

check(
    """
def run(*words): subprocess.run([tarn.prefix() / "bin/tarn", *words], check=True)
faults = []
for k, (axis, start) in enumerate([("member", 6), ("member", 5), ("member", 4), ("step", 5)]):  # The first is the control.
    tarn.create(f"a{k}", (1, 2), dims=(axis, "x"), growing=True)
    run("set", f"a{k}", "--coordinate", axis, "--values", "0")
    run("set", f"a{k}", "--coordinate", "start", "--along", axis, "--values", "5",
        "units=days since 2000-01-01", "standard_name=forecast_reference_time")
    try:
        tarn.open(f"a{k}").append(np.ones((1, 2)), {axis: [1], "start": [start]})
    except REFUSALS as error:
        faults.append(f"{axis}: {error}"[:60])
bug("; ".join(faults)) if faults else right("all are taken")
"""
)
