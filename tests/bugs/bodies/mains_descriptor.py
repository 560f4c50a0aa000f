"""What a body writes to a descriptor that main opened is not silently lost."""


from _serial import check

check(
    r"""
#include <fcntl.h>
#include <unistd.h>

void test() {
  const int file = open("series.bin", O_RDWR | O_CREAT | O_TRUNC, 0644);
  const auto write_record = [=](Index k) {
    const double value = 0.5 * k;
    [[maybe_unused]] const auto written = pwrite(file, &value, sizeof value, k * sizeof value);
  };
#ifdef CONTROL
  for (Index k = 0; k < 1200; ++k) write_record(k);
#else
  tarn::forall(Domain(1200), write_record);
#endif
  compare("bytes in the file", lseek(file, 0, SEEK_END), 9600);
}
"""
)
