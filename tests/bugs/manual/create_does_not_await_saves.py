"""create, open, describe and list report that an overlapped save has failed."""

from rig import Cluster, program, undecided, verdict

exe = program(
    r"""
#include <cstdio>
#include <string>
#include <thread>
#include <unistd.h>
#include <tarn/tarn.hpp>
int main(int, char** words) {
  const std::string call = words[1];
  const auto a = tarn::create<int>(call, tarn::Domain{3});
  try {
    tarn::step_async([&] {
      a(1) = a(0) + 1;
      std::thread([&] { a(0) = 5; }).join();
    });
    if (call == "rename") tarn::rename(call, "ready");
    if (call == "create") tarn::create<int>("done", tarn::Domain{1});
    if (call == "open") tarn::open<int, 1>(call);
    if (call == "describe") tarn::describe(call);
    if (call == "list") tarn::list();
    std::puts("returned");
  } catch (const tarn::Error&) {
    std::puts("threw");
  }
  std::fflush(stdout);
  _exit(0);
}
"""
)
cluster = Cluster()
if (control := cluster.run(exe, "rename").stdout.strip()) != "threw":
    undecided(f"the control {control}")
silent = [
    call
    for call in ("create", "open", "describe", "list")
    if cluster.run(exe, call).stdout.strip() != "threw"
]
verdict(not silent, f"after a save had failed, these returned as usual: {silent}")
