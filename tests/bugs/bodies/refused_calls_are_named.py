"""A system call that confinement refuses fails a parallel loop by name, or sends a serial one to the program."""

from _serial import holds

holds(
    r"""
#include <fcntl.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>
#include <thread>

void refused(const char* words, auto call) {
  const auto out = fresh<long>("out", Domain(100));
  fails(words, words, [=] { tarn::forall(out.domain(), [=](Index k) { out(k) = k == 70 ? call() : 1; }); });
  compare("what is saved", out.get(), [](Index) { return 0L; });
}

long child_succeeds(pid_t child) {
  int status = 1;
  return child > 0 && waitpid(child, &status, 0) == child && status == 0;
}
long forks() {
  const pid_t child = fork();
  if (child == 0) _exit(0);
  return child_succeeds(child);
}
long spawns() {
  pid_t child = 0;
  char name[] = "true", *words[] = {name, nullptr};
  return posix_spawnp(&child, name, nullptr, nullptr, words, words + 1) == 0 && child_succeeds(child);
}
long has_socket() { return close(socket(AF_INET, SOCK_STREAM, 0)) == 0; }

long copies() {
  std::FILE *from = std::tmpfile(), *to = std::tmpfile();
  off_t start = 0, again = 0;
  const long sum = write(fileno(from), "12345", 5) + sendfile(fileno(to), fileno(from), &start, 5) +
                   copy_file_range(fileno(from), &again, fileno(to), nullptr, 5, 0);
  std::fclose(from), std::fclose(to);
  return sum;
}
long pins() {
  cpu_set_t cores;
  sched_getaffinity(0, sizeof cores, &cores);
  return pthread_setaffinity_np(pthread_self(), sizeof cores, &cores);
}
long total(auto call) { return tarn::reduce(Domain(10), tarn::sum, [=](Index) { return call(); }); }

long count = 0;
void in_serial_loop(const char* what, auto call) {
  count = 0;
  tarn::forall(Domain(3), [=](Index) { ++count, count += call(); });
  compare(what, count, 6);
}

void test() {
  refused("system call socket, which confinement refuses", [] { return has_socket(); });
  refused("system call clone", [] { return forks(); });
  refused("posix_spawnp", [] { return spawns(); });
  refused("system call memfd_create", [] { return long{memfd_create("a", 0)}; });
  refused("system call fchmod", [] { return long{fchmod(fileno(std::tmpfile()), 0600)}; });
  refused("system call socket", [] {
    long result = 0;
    std::thread([&] { result = has_socket(); }).join();
    return result;
  });
  refused("system call socket", [] { return has_socket() ? 1L : throw std::runtime_error("no socket"); });
  compare("copies between its own files", total([] { return copies(); }), 150);
  compare("a thread's affinity", total([] { return pins(); }), 0);

  allow_serial("serially");
  umask(0057);
  compare("umask", total([] { return long{umask(0057)}; }), 10 * 0057);
  in_serial_loop("a socket", [] { return has_socket(); });
  in_serial_loop("a fork", [] { return forks(); });
  in_serial_loop("a program", [] { return spawns(); });
}
"""
)
