"""A global that opens an array before main is not refused, and every loop then fails with a false reason.

Promise: docs/program/errors.md, "Tarn can't be used before `main`", and a message "names the operation, the cause and what to do".
What happens: `const auto a = tarn::create<double>(...)` at file scope succeeds, and so would a remove. Each loop in main then
throws "a node has another build of one of the program's shared libraries. Put the same file at the same path on every node".
Expected: the message that the library has for this ("Tarn can't be used before main"), or a loop that works.
How often: every time.
Cause: src/caller/library/runtime.cpp, connect(), refuses only in a worker. In the caller it connects before before_main() has set
has_own_executable, so the program gets stock workers for good.
"""

# Open bug: expected to fail.

from rig import Cluster, program, verdict

exe = program(
    r"""
#include <cstdio>
#include <tarn/tarn.hpp>
const auto a = tarn::create<double>("a", tarn::Domain{10});
int main() try {
  tarn::forall(a.domain(), [](tarn::Index k) { a(k) = 7; });
  std::printf("%g\n", +a(1));
} catch (const tarn::Error& error) {
  std::puts(error.what());
}
"""
)
done = Cluster().run(exe)
said = (done.stdout + done.stderr).strip()
verdict(said == "7" or "before main" in said.replace("`", ""), f"the program printed: {said}")
