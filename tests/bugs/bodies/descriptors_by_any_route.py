"""By any route, a body may use descriptors of its own, and is refused main's."""

from _serial import holds

holds(
    r"""
#include <aio.h>
#include <fcntl.h>
#include <poll.h>
#include <sys/syscall.h>
#include <unistd.h>
#include <ext/stdio_filebuf.h>
#include <future>
#include <ostream>
#include <thread>

void refused(const char* what, auto body, const char* words = "descriptor that it had not opened") {
  fails(what, words, [&] { tarn::forall(Domain(4), [=](Index) { body(); }); });
}
// One of its threads may still be running when the iteration is ended.
void refused_in_threads(const char* what, auto body) {
  fails(what, "descriptor that it had not opened", [&] { tarn::forall(Domain(4), [=](Index) { body(); }); }, "a thread that it started still runs");
}
void works(const char* what, auto body) { compare(what, tarn::reduce(Domain(8), tarn::sum, body), 28); }
void in_thread(auto work) { std::thread(work).join(); }

struct Driver { decltype(&write) put; };
Driver driver{write};
const Driver kDrivers[]{{nullptr}, {write}};

void test() {
  const int file = open("series", O_RDWR | O_CREAT, 0644);
  refused("syscall", [=] { syscall(SYS_write, file, "x", 1); });
  refused("an unusual syscall", [=] { syscall(SYS_fallocate, file, 0, 0, 8); }, "syscall(");
  refused("a relative path by syscall", [] { syscall(SYS_openat, AT_FDCWD, "series", O_WRONLY); }, "path");
  refused_in_threads("a thread's thread", [=] { in_thread([=] { in_thread([=] { ftruncate(file, 8); }); }); });
  refused("async", [=] { std::async(std::launch::async, [=] { return fdopen(file, "w"); }).get(); });
  refused("aio", [=] { aiocb request{.aio_fildes = file}; aio_write(&request); });
  refused("poll", [=] { pollfd entry{file, POLLIN}; poll(&entry, 1, 0); });
  refused("filebuf", [=] { __gnu_cxx::stdio_filebuf<char> buffer(file, std::ios::out); std::ostream(&buffer) << "x"; });
  refused("a table", [=] { driver.put(file, "x", 1); });
  refused("a constant table", [=] { kDrivers[file > 0].put(file, "x", 1); });
  refused("a path", [] { std::fopen("/proc/self/fd/900", "w"); });

  works("its own, in its thread", [](Index k) {
    int ends[2];
    pipe(ends);
    in_thread([&] { write(ends[1], &k, 8), close(ends[1]); });
    Index got = -1;
    read(ends[0], &got, 8), close(ends[0]);
    return got;
  });
  works("its thread's", [](Index k) {
    int zeros = -1;
    in_thread([&] { zeros = open("/dev/zero", O_RDONLY); });
    Index got = -1;
    read(zeros, &got, 8), close(zeros);
    return got + k;
  });
  works("its own, by syscall", [](Index k) {
    int ends[2];
    syscall(SYS_pipe2, ends, 0);
    Index got = -1;
    syscall(SYS_write, ends[1], &k, 8), syscall(SYS_read, ends[0], &got, 8);
    for (const int end : ends) syscall(SYS_close, end);
    return syscall(SYS_gettid) > 0 && syscall(SYS_openat, AT_FDCWD, "/etc/absent", 0) == -1 ? got : -1;
  });
  works("a future, which waits by syscall", [](Index k) {
    return std::async(std::launch::async, [=] { return usleep(2000), k; }).get();
  });
}
""",
    "-w",
)
