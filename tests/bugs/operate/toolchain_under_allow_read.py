"""A user's program runs though its library and its loader lie under --allow-read, beside the nodes' folders."""

import re
import shutil

from _lab import Lab, said
from rig import SCRATCH, must, program, verdict

tree = SCRATCH / "tree"
tree.mkdir()
(SCRATCH / "twice.c").write_text("long twice(long x) { return 2 * x; }")
must("gcc", "-shared", "-fPIC", SCRATCH / "twice.c", "-o", tree / "libtwice.so")
loader = shutil.copy(re.findall(r"/\S*ld-linux\S*", must("ldd", "/bin/sh"))[0], tree)
doubler = program(
    r"""
#include <iostream>
#include <tarn/tarn.hpp>
extern "C" long twice(long);
int main() {
  std::cout << tarn::reduce(tarn::Domain{10}, tarn::sum, [](tarn::Index i) { return twice(i); });
}
""",
    f"-L{tree}",
    "-ltwice",
    f"-Wl,-rpath,{tree},--dynamic-linker,{loader}",
)
lab = Lab(3, "--allow-read", tree, data=tree)
answer = said(lab.user("bob").run(doubler))
verdict(answer == "90", f"the loop gave {answer}")
