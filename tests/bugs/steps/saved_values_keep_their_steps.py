"""An array that Python saves refuses its predecessor's C++ steps, whatever its values, until their job is forgotten."""

from _user_script import script
from rig import Cluster, program, verdict

JOB = program(
    """
#include <cstdio>
#include <tarn/tarn.hpp>
int main(int, char** words) {
  const auto a = tarn::open<long, 1>(words[1]);
  try {
    std::puts(tarn::step(tarn::named(words[1]), [&] { a(0) += 1; }) ? "ran" : "skipped");
  } catch (const tarn::Error& error) { std::puts(error.what()); }
}
""",
    "-O0",
)
HOLDING = """
put(old().load() * 2)
put(old().load().copy().astype('f8').clip(0, 9).astype('i8'))
put(tarn.load(old()[:3]))
put(like(old().values))
put(old().copy(data=old().values.copy()))
put(like(old().values * 2))
put(like(tarn.open(name)[...]))
put(xr.apply_ufunc(np.sort, old()))
put(xr.open_dataset(name, engine='tarn')[name].load())
put(old().chunk(2) + 1)
put((old().chunk(2) + 1).compute())
put(xr.concat([old(), start], 'x'))
x = start.copy(); x[:2] = old().load()[:2]; put(x)
x = old().load(); tarn.remove(name); put(x)
x = old().load(); put(start); put(x)
tarn.step(lambda: put(like(old().values.tolist())))
tarn.step(lambda: put(tarn.save(old()[1:], name + '-draft')))
"""
FRESH = """
put(start)
put_back(before)
put(xr.zeros_like(old()))
put(xr.ones_like(old().load()))
x = old().load(); put(start)
x = tarn.open(name)[...]; tarn.remove(name); put(start)
tarn.step(lambda: put(start), name="reset-" + name)
tarn.step(lambda: (tarn.save(old(), name + '-archive'), put(start)), name="reset-" + name)
tarn.step(lambda: (old().load(), put(start * 0)))
"""
SCRIPT = f"""
def like(values): return xr.DataArray(values, dims="x")
def old(): return tarn.open_dataarray(name)
def put(values): tarn.save(values, name, mode="w")
def put_back(values):
    try: put(values)
    except tarn.Conflict: put(values.load())
def job(): return subprocess.run([{str(JOB)!r}, name], capture_output=True, text=True).stdout
start, wrong = like(np.arange(4)), []
for wanted, changes in ("held", {HOLDING!r}), ("fresh", {FRESH!r}):
    for k, change in enumerate(changes.strip().splitlines()):
        name = f"{{wanted[0]}}{{k}}"
        put(start)
        before = old().load() if "before" in change else None
        assert job() == "ran\\n"
        exec(change)
        if "saved before" not in job() or not tarn.forget_job(name) or job() != "ran\\n": wrong.append(change)
say(wrong=wrong)
"""
wrong = script(Cluster(), SCRIPT)["wrong"]
verdict(not wrong, f"the step was misjudged after {wrong}")
