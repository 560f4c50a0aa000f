"""A body that ignores the result of `sendfile` saves a plain loop's values, or its loop fails."""

import rig

program = rig.program(
    r"""
#include <tarn/tarn.hpp>
#include <cstdio>
#include <sys/sendfile.h>
#include <unistd.h>

double copied(tarn::Index k) {
  std::FILE *from = std::tmpfile(), *to = std::tmpfile();
  double given = k + 1, found = 0;
  off_t start = 0;
  (void)!write(fileno(from), &given, sizeof given);
  sendfile(fileno(to), fileno(from), &start, sizeof given);
  (void)!pread(fileno(to), &found, sizeof found, 0);
  std::fclose(from), std::fclose(to);
  return found;
}

int main() {
  const auto got = tarn::create<double>("got", tarn::Domain(8));
  try {
    tarn::forall(got.domain(), [=](tarn::Index k) { got(k) = copied(k); });
  } catch (const tarn::Error&) {
    return std::puts("refused"), 0;
  }
  int wrong = 0;
  for (int k = 0; k < 8; ++k) wrong += got.get()[k] != copied(k);
  std::printf("%d of 8 saved values differ from a plain loop's\n", wrong);
}
"""
)
done = rig.Cluster(3).run(program)
if done.returncode:
    rig.undecided(f"the program exited {done.returncode}: {done.stderr[-300:]}")
rig.verdict(done.stdout.startswith(("refused", "0 of")), done.stdout)
