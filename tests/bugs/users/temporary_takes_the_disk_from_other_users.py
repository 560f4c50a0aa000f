"""A background user's temporary is held to their quota, and with no quota it gives way to a reserved user's write."""

from _lab import Lab, said, small_disk
from rig import TARN, program, undecided, verdict

disk = small_disk("size=900M")
scratch = program(
    r"""
#include <tarn/tarn.hpp>
#include <iostream>
int main(int, char** words) try {
  const tarn::Index count = std::stol(words[1]) << 17;
  tarn::step([&] {
    const auto work = tarn::temporary<double>(tarn::Domain(count));
    tarn::forall(work.domain(), [=](tarn::Index i) { work(i) = tarn::Random(1, i).uniform(); });
    std::cout << "holds its temporary" << std::endl;
    std::cin.get();
    std::cout << tarn::reduce(work.domain(), tarn::mean, work) << std::endl;
  });
} catch (const tarn::Error& error) {
  std::cout << "was refused: " << error.what() << std::endl;
}
"""
)
lab = Lab(3, "--memory", "32M", data=disk)
ann, bob = lab.user("ann"), lab.user("bob")
for user, name, quota, level in (ann, "ann", "100M", "reserved"), (bob, "bob", "1M", "background"):
    lab.must(TARN, "user", "quota", name, quota)
    lab.must(TARN, "user", "class", name, level)
    user.env |= {"TARN_CLASS": level, "TARN_WAIT": "30"}
ann.must("/usr/bin/python3", "-c", "import tarn; tarn.create('forecast', (8 << 20,))")


def write_beside(mebibytes):
    step = bob.start(scratch, mebibytes)
    bobs = step.stdout.readline()
    done = ann.python(
        "import numpy, tarn; tarn.open('forecast')[...] = numpy.random.random(8 << 20)"
    )
    return bobs + step.communicate("\n")[0], done


limited, first = write_beside(620)
lab.must(TARN, "user", "quota", "bob", "none")
unlimited, second = write_beside(620)
if "holds" not in unlimited:
    undecided(f"with no quota, Bob's step {unlimited}")
verdict(
    "quota" in limited
    and "keep ending" not in unlimited
    and first.returncode == second.returncode == 0,
    f"Bob's step {limited}, and with no quota {unlimited}; Ann's writes of 64 MiB: {said(first)}, and {said(second)}",
)
