"""What a body writes to main's descriptor through syscall(), or from a thread of its own, is not silently lost."""

from _serial import check

check(
    r"""
#include <fcntl.h>
#include <sys/syscall.h>
#include <thread>
#include <unistd.h>

template <bool kFromThread>
void check(const char* name) {
  const int file = open(name, O_RDWR | O_CREAT | O_TRUNC, 0644);
  // No worker has a descriptor with so high a number.
  const int high = fcntl(file, F_DUPFD, 900);
  const auto write_record = [=](Index k) {
    if constexpr (kFromThread)
      std::thread([=] { [[maybe_unused]] auto written = pwrite(high, &k, 8, k * 8); }).join();
    else
      syscall(SYS_pwrite64, high, &k, 8, k * 8);
  };
#ifdef CONTROL
  for (Index k = 0; k < 12; ++k) write_record(k);
#else
  try {
    tarn::forall(Domain(12), write_record);
  } catch (const tarn::Error&) {
    return void(std::printf("REFUSED %s\n", name));
  }
#endif
  compare(name, lseek(file, 0, SEEK_END), 96);
}

void test() {
  check<false>("syscall");
  check<true>("thread");
}
""",
)
