"""Under TARN_DEBUG, a failed loop's changes are taken back beside threads that have ended or sleep, and no thread's work is."""

from _serial import holds

holds(
    r"""
#include <unistd.h>
#include <atomic>
#include <fstream>
#include <map>
#include <sys/syscall.h>
#include <stdexcept>
#include <thread>

int visits, work;
std::map<Index, int> table;
int wake[2], woken[2];

void fail(void (*also)() = [] {}) {
  static void (*extra)();
  extra = also;
  fails("the loop", "no data", [] {
    tarn::forall(Domain(10), [](Index k) {
      ++visits, table[k + 50] = 1, ++table[0];
      if (k == 5) extra(), throw std::runtime_error("no data");
    });
  });
}
void expect_nothing(const char* what) {
  compare(what, visits + table[0] + table.size() + std::distance(table.begin(), table.end()), 4);
}

// Until that thread waits in read.
void await_sleep(const std::atomic<pid_t>& thread) {
  for (std::string call; call != std::to_string(SYS_read); std::this_thread::yield())
    std::ifstream("/proc/self/task/" + std::to_string(thread) + "/syscall") >> call;
}

void test() {
  std::thread([] { table = {{0, 0}, {100, 0}}; }).join();
  fail();
  expect_nothing("after a thread has ended");

  if (pipe(wake) != 0 || pipe(woken) != 0) return;
  std::atomic<pid_t> id = 0;
  std::thread sleeper([&] {
    id = gettid();
    char byte = 0;
    while (read(wake[0], &byte, 1) == 1) ++work, write(woken[1], &byte, 1);
  });
  await_sleep(id);
  fail();
  expect_nothing("beside one that sleeps");

  fail([] {
    char byte = 0;
    write(wake[1], &byte, 1), read(woken[0], &byte, 1);
  });
  close(wake[1]);
  sleeper.join();
  compare("the work of one that woke", work, 1);
}
""",
    env={"TARN_DEBUG": "1"},
)
