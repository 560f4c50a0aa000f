// Preloaded into nodes by _gate.py. It describes each call on a file as "VERB PATH", and holds some
// of those that match a pattern. A read's verb is "read-N", if it starts in that tenth of the file.
#define _GNU_SOURCE
#include <fcntl.h>
#include <fnmatch.h>
#include <limits.h>
#include <stdarg.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static struct {
  atomic_int closing;  // Tells each closing of the gate from the others. 0 while it is open.
  atomic_int calls, first, last, waiter;
  char pattern[1000];
}* gate;

__attribute__((constructor)) static void find_gate(void) {
  const int file = syscall(SYS_openat, AT_FDCWD, getenv("GATE"), O_RDWR);
  gate = mmap(NULL, sizeof *gate, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  close(file);
}

static void pass(const char* verb, int folder, const char* path) {
  const int closing = gate ? gate->closing : 0;
  if (!closing) return;
  char link[40], start[PATH_MAX] = {0}, call[3 * PATH_MAX];
  sprintf(link, "/proc/self/fd/%d", folder);
  if (*path != '/') readlink(link, start, sizeof start - 1);
  snprintf(call, sizeof call, "%s %s%s%s", verb, start, *start && *path ? "/" : "", path);
  if (fnmatch(gate->pattern, call, FNM_EXTMATCH)) return;
  const int number = gate->calls++;
  if (number < gate->first || number > gate->last) return;
  atomic_compare_exchange_strong(&gate->waiter, &(int){0}, getpid());
  while (gate->closing == closing) usleep(2000);
}

static int open_from(int folder, const char* path, int flags, va_list more) {
  pass(flags & O_CREAT ? "create" : "open", folder, path);
  return syscall(SYS_openat, folder, path, flags, va_arg(more, int));
}

int open(const char* path, int flags, ...) {
  va_list more;
  va_start(more, flags);
  return open_from(AT_FDCWD, path, flags, more);
}

int openat(int folder, const char* path, int flags, ...) {
  va_list more;
  va_start(more, flags);
  return open_from(folder, path, flags, more);
}

ssize_t pread(int file, void* to, size_t size, off_t at) {
  char verb[40];
  struct stat facts = {0};
  fstat(file, &facts);
  sprintf(verb, "read-%ld", 10 * at / (facts.st_size + 1));
  pass(verb, file, "");
  return syscall(SYS_pread64, file, to, size, at);
}

ssize_t write(int file, const void* from, size_t size) {
  pass("write", file, "");
  return syscall(SYS_write, file, from, size);
}

int mkdirat(int folder, const char* path, mode_t mode) {
  pass("create", folder, path);
  return syscall(SYS_mkdirat, folder, path, mode);
}

int renameat(int folder, const char* path, int new_folder, const char* new_path) {
  pass("rename", new_folder, new_path);
  return syscall(SYS_renameat2, folder, path, new_folder, new_path, 0);
}

int unlinkat(int folder, const char* path, int flags) {
  pass("remove", folder, path);
  return syscall(SYS_unlinkat, folder, path, flags);
}
