"""A body finds the program's name in `program_invocation_name`.

Cause: the C library's variable is set as each process starts, and does not travel.
"""

# Open bug: expected to fail.

from _serial import check

check(
    r"""
#include <cerrno>

#ifdef CONTROL
const std::string name = "a name";
#else
#define name std::string(program_invocation_name)
#endif

void test() {
  compare("its length", tarn::reduce(Domain(6), tarn::max, [](Index) { return name.size(); }), name.size());
}
"""
)
