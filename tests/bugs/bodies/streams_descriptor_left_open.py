"""A descriptor that a body leaves in a static never means another file in main, however it was opened."""

from _serial import check

check(
    r"""
#include <fcntl.h>
#include <unistd.h>
int file = -1, folder = -1;
void run(auto body) {
#ifdef CONTROL
  body(0);
#else
  tarn::forall(Domain(3), body);
#endif
}
void test() {
  run([](Index) { if (file < 0) file = fileno(std::fopen("/etc/passwd", "r")); });
  char first = 0;
  compare("a stream's descriptor", pread(file, &first, 1, 0), 1);
  run([](Index) { if (folder < 0) folder = open("/etc", O_RDONLY); });
  compare("a folder's descriptor", faccessat(folder, "passwd", R_OK, 0), 0);
}
"""
)
