"""C's own forms of threads and their values are treated as those of POSIX are."""

from _serial import holds

holds(
    r"""
#include <threads.h>

tss_t key;

int count_up(void* given) {
  const timespec nap{0, 2'000'000};
  thrd_sleep(&nap, nullptr);
  *static_cast<long*>(given) += 1000;
  return -7;
}

void test() {
  tss_create(&key, nullptr);
  tss_set(key, &key);
  fails("tss_get", "called tss_get", [] { tarn::reduce(Domain(4), tarn::sum, [](Index) { return long{tss_get(key) != nullptr}; }); });

  const auto ones = fresh<long>("ones", Domain(400).distributed(tarn::Distribution::block_cyclic, {1}));
  ones.put(std::vector(400, 1L));
  const auto body = [=](Index k) {
    long total = k;
    thrd_t thread;
    thrd_create(&thread, count_up, &total);
    const long read = ones(k * k * 7 % 400);
    int result = 0;
    thrd_join(thread, &result);
    return total + read + result;
  };
  compare("what threads wrote during a read", tarn::collect(Domain(100), body), [](Index k) { return k + 994; });
}
""",
    may_be_serial=True,
)
