"""A library that cuts a program off after its Nth message, until the file "mended" exists."""

from rig import SCRATCH, must

(SCRATCH / "cut.c").write_text(
    """
#include <errno.h>
#include <stdatomic.h>
#include <sys/syscall.h>
#include <unistd.h>
static atomic_long left, cut;
void cut_after(int messages) { left = messages; }
static int is_cut(int socket) {
  if (!cut || !access("mended", F_OK)) return 0;
  syscall(SYS_shutdown, socket, 2);
  return errno = ECONNRESET;
}
long recvmsg(int socket, void* message, int flags) { return is_cut(socket) ? -1 : syscall(SYS_recvmsg, socket, message, flags); }
long sendmsg(int socket, const void* message, int flags) {
  if (is_cut(socket)) return -1;
  const long sent = syscall(SYS_sendmsg, socket, message, flags);
  if (--left == 0) cut = 1;
  return sent;
}"""
)
must("cc", "-shared", "-fPIC", "cut.c", "-o", "cut.so")
CUT = str(SCRATCH / "cut.so")
