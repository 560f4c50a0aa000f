"""A background step whose temporary doesn't fit beside a reserved user's regular writes ends, if only with an error."""

# Open bug: expected to fail.
import time

from _lab import Lab, small_disk
from rig import TARN, program, undecided, verdict

disk = small_disk("size=900M")
scratch = program(
    r"""
#include <tarn/tarn.hpp>
#include <iostream>
#include <thread>
int main() try {
  tarn::step([&] {
    const auto work = tarn::temporary<double>(tarn::Domain(620 << 17));
    tarn::forall(work.domain(), [=](tarn::Index i) { work(i) = tarn::Random(1, i).uniform(); });
    std::cout << tarn::reduce(tarn::Domain{1}, tarn::sum, [=](tarn::Index i) {
      std::this_thread::sleep_for(std::chrono::seconds(8));  // It stands for the work.
      return +work(i); }) << std::endl;
  });
} catch (const tarn::Error& error) { std::cout << "was refused: " << error.what() << std::endl; }
"""
)
lab = Lab(3, "--memory", "32M", data=disk)
ann, bob = lab.user("ann"), lab.user("bob")
for user, name, level in (ann, "ann", "reserved"), (bob, "bob", "background"):
    lab.must(TARN, "user", "class", name, level)
    user.env |= {"TARN_CLASS": level, "TARN_WAIT": "10"}
lab.must(TARN, "user", "quota", "ann", "100M")
lab.must(TARN, "user", "quota", "bob", "none")
ann.must("/usr/bin/python3", "-c", "import tarn; tarn.create('forecast', (8 << 20,))")
WRITE = "import numpy, tarn; tarn.open('forecast')[...] = numpy.random.random(8 << 20)"
began = time.time()
control = bob.start(scratch).communicate(timeout=100)[0]
alone = time.time() - began
if not control.startswith("0."):
    undecided(f"alone, the step said {control}")
step, began, writes = bob.start(scratch), time.time(), []
while step.poll() is None and time.time() < began + 130:
    writes.append(ann.python(WRITE).returncode)
    time.sleep(3)
has_ended = step.poll() is not None
step.kill()
verdict(
    has_ended,
    f"alone the step takes {alone:.0f} s. Beside Ann's {len(writes)} writes ({sum(map(bool, writes))} failed), "
    f"after {time.time() - began:.0f} s it has {'ended' if has_ended else 'not ended'}, and said {step.communicate()}",
)
