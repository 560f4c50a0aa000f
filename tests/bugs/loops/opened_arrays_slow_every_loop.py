"""A loop covers only the arrays that it uses, however many its program has opened, and is right however it reaches them."""

import rig

SOURCE = r"""
#include <tarn/tarn.hpp>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <cstdio>
#include <string>
#include <vector>
using tarn::Index;
std::vector<tarn::Array<int, 1>> days;
long bytes_sent() {
  long all = 0;
  for (int socket = 0; socket < 200; ++socket) {
    tcp_info info{};
    socklen_t size = sizeof info;
    if (getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) == 0) all += info.tcpi_bytes_sent;
  }
  return all;
}
int main() {
  std::vector<tarn::Array<int, 1>> made;
  for (int day = 0; day < 500; ++day) made.push_back(tarn::create<int>("day/" + std::to_string(day), tarn::Domain{64}));
  const auto a = made[0];
  long least = 1 << 30;
  for (int k = 0; k < 50; ++k) {
    const long before = bytes_sent();
    tarn::forall(a.domain(), [=](Index i) { a(i) = a(i) + 1; });
    least = std::min(least, bytes_sent() - before);
  }
  std::printf("%ld\n", least);
  std::fflush(stdout);
  days = made;
  // These have no handle among their captures, and one hides the error of a missing array.
  for (int day = 1; day < 4; ++day) {
    tarn::forall(a.domain(), [=](Index i) { days[day](i) = days[day - 1](i) + 1; });
    tarn::forall(a.domain(), [=](Index i) {
      try { days[100 + day](i) += a(i); } catch (...) {}
    });
    tarn::forall(a.domain(), [=](Index i) { days[200 + day](i) = tarn::on(a(i), [=] { return +days[day](i); }); });
  }
  // Each iteration depends on the last.
  tarn::forall(a.domain(), [=](Index i) {
    static int count = 0;
    if (i == 0) std::puts("once");
    if (++count == 64) days[300](0) = count;
  });
  tarn::remove("day/400");
  try {
    tarn::forall(a.domain(), [=](Index i) { a(i) = days[400](i); });
  } catch (const tarn::Error&) {
    std::puts("refused");
  }
  std::printf("%d %d %d %d %d\n", +a(63), +days[3](63), +days[103](63), +days[203](63), +days[300](0));
}
"""

sent, *said = rig.must(rig.program(SOURCE), env=rig.Cluster().env).split()
is_right = said == "once refused 50 53 50 53 64".split()
rig.verdict(
    is_right and 0 < int(sent) < 10_000, f"a loop sent {sent} bytes, and the others said {said}"
)
