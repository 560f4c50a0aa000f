"""The manual's recipe for OutcomeUnknown gives a serial loop's effects exactly once, on variables too.

A loop adds 10 to a global. The program is cut off before one of its messages, sooner or later until that is the commit.
If the global has kept the 10,
`settle` must not say "not applied", as the repeated loop would leave 20.
"""

from rig import SCRATCH, Cluster, must, program, undecided, verdict

(SCRATCH / "cut.c").write_text(
    """
#include <errno.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
_Atomic long messages_left, cut_until;
long sendmsg(int socket, const void* message, int flags) {
  if (messages_left > 0 && --messages_left == 0) cut_until = time(0) + 4;
  if (time(0) >= cut_until) return syscall(SYS_sendmsg, socket, message, flags);
  syscall(SYS_shutdown, socket, 2);
  errno = ECONNRESET;
  return -1;
}
void cut_before(long message) { messages_left = message; cut_until = 0; }
long left(void) { return messages_left; }
"""
)
must("cc", "-shared", "-fPIC", "cut.c", "-o", "cut.so")
built = program(
    r"""
#include <tarn/tarn.hpp>
#include <dlfcn.h>
#include <unistd.h>
#include <bit>
#include <cstdio>
long days = 0;
int main() {
  const auto cut_before = std::bit_cast<void (*)(long)>(dlsym(RTLD_DEFAULT, "cut_before"));
  const auto left = std::bit_cast<long (*)()>(dlsym(RTLD_DEFAULT, "left"));
  const auto number = tarn::create<long>("number", tarn::Domain{10});
  const auto count = [=] { tarn::forall(number.domain(), [=](tarn::Index k) { number(k) = ++days; }); };
  count(), count();
  cut_before(1000), count();
  for (long message = 1000 - left(), tries = 0; message > 0 && tries < 30; --message, ++tries) {
    days = 0;
    cut_before(message);
    try {
      try {
        count();
      } catch (const tarn::OutcomeUnknown& error) {
        cut_before(0), sleep(1);
        std::printf("unknown ");
        if (!tarn::settle(error.id())) {
          count();
          return std::printf("saved %ld\n", +number(9)) < 0;
        }
      }
    } catch (const tarn::VariablesChanged&) {
      return std::printf("changed %ld\n", days) < 0;
    } catch (const tarn::Error&) { std::printf(days == 0 ? "error " : "kept "), message += 2; }
    cut_before(0), sleep(1);
    count();
  }
}
"""
)
done = Cluster().run(
    built, env={"LD_PRELOAD": str(SCRATCH / "cut.so"), "TARN_WAIT": "1"}, limit=300
)
if "saved" not in done.stdout and "unknown changed" not in done.stdout:
    undecided(f"no call was settled as not applied: {done.stdout} {done.stderr[-200:]}")
verdict(
    "kept" not in done.stdout and done.stdout.split()[-1] == "10",
    f"ten days were counted, and the program said: {done.stdout}",
)
