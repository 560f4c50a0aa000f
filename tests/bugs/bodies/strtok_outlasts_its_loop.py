"""After a loop whose body has begun a strtok, main goes on from its own earlier position.

Promise: a body computes what a plain loop would, or its loop fails (docs/program/loops.md).
Cause: the C library keeps that position, and so it stays in the worker. A later loop finds it only if that worker lives.
"""

# Open bug: expected to fail.

from _serial import check

check(
    r"""
char first[] = "1 2", second[] = "3 4";
void test() {
  std::strtok(first, " ");
  const auto begin = [](Index) { std::strtok(second, " "); };
#ifdef CONTROL
  begin(0);
#else
  tarn::forall(Domain(1), begin);
#endif
  compare("the next word", *std::strtok(nullptr, " "), '4');
}
"""
)
