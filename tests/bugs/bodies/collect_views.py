"""collect accepts a body that returns a pointer or a string_view, and main then crashes.

Promise: docs/program/loops.md, the body "returns a number or a plain struct"; docs/guarantees.md, a body "computes
what it would in a serial loop over the snapshot, or does not compile, or fails its loop".
What happens: the body picks entries of an argument, and returns a view of each. The list holds addresses in the
workers' copies of that argument, and main dies of SIGSEGV when it reads one. `reduce` and `on` refuse such a type.
Expected: a compile error.
How often: always.
Cause: include/tarn/collect.hpp, Collection, requires only std::is_trivially_copyable_v<Item>, and not Plain<Item>.
"""

# Open bug: expected to fail.

from _serial import check

check(
    r"""
#include <string_view>

void test() {
  const std::vector<std::string> names{"Mauna Loa Observatory, Hawaii", "Kennaook / Cape Grim, Tasmania"};
  const auto picked = tarn::collect(Domain(2), [](Index k, const std::vector<std::string>& all) {
#ifdef CONTROL
    return std::array{all[k][0]};
#else
    return std::string_view(all[k]);
#endif
  }, names);
  compare("first letters", std::vector{picked[0][0], picked[1][0]}, [&](Index k) { return names[k][0]; });
}
"""
)
