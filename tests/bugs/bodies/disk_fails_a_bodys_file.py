"""If one node's disk fails the files that bodies write, the loop gives the same answer. If all do, it says so."""

import resource

from rig import Cluster, children, program, undecided, verdict

subject = program(
    r"""
#include <unistd.h>
#include <cstdio>
#include <cwchar>
#include <filesystem>
#include <fstream>
#include <tarn/tarn.hpp>
using tarn::Index;

// Each gives 1, by way of a file.
double by_route(int route) {
  double value = 0;
  if (route == 1) {
    std::string path = std::filesystem::temp_directory_path() / "XXXXXX";
    close(mkstemp(path.data()));
    std::ofstream(path) << "        1";
    std::ifstream(path) >> value;
    unlink(path.c_str());
    return value;
  }
  std::FILE* file = std::tmpfile();
  if (route == 2) {
    std::fputs("        1", file);
    std::rewind(file);
    if (std::fscanf(file, "%lf", &value) != 1) value = 0;
  } else if (route == 3) {
    if (std::fputs("        1", file) < 0 || std::fflush(file) != 0) throw std::runtime_error("can't write");
    value = 1;
  } else if (route == 4) {
    const double one = 1;
    if (write(fileno(file), &one, sizeof one) < 0 || pread(fileno(file), &value, sizeof value, 0) < 0) value = 0;
  } else if (route == 6) {
    std::fputws(L"        1", file);
    std::fseek(file, 0, SEEK_SET);
    if (std::fwscanf(file, L"%lf", &value) != 1) value = 0;
  } else {
    value = ftruncate(fileno(file), 100) == 0;
  }
  std::fclose(file);
  return value;
}

int main(int, char** words) {
  const int route = std::atoi(words[1]);
  const auto cells = tarn::Domain{60}.distributed(tarn::Distribution::block, {5});
  const auto total = [=] { return tarn::reduce(cells, tarn::sum, [=](Index) { return by_route(route); }); };
  total();  // The workers are replaced if it must be serial.
  std::puts("ready"), std::fflush(stdout), std::getchar();
  try {
    std::printf("%.0f", total());
  } catch (const tarn::Error& error) {
    std::printf("%s", error.what());
  }
}
""",
)
cluster = Cluster(3)


def with_failing(nodes: list[int], route: int) -> str:
    """A limit on the size of its files makes a worker's writes fail, after a short one, as a full disk does."""
    child = cluster.start(subject, route)
    if child.stdout.readline() != "ready\n":
        undecided("the program did not start")
    for node in nodes:
        for worker in children(cluster.pid(node)):
            try:
                resource.prlimit(worker, resource.RLIMIT_FSIZE, (4, 4))
            except ProcessLookupError:
                pass  # It was an earlier program's.
    return child.communicate("\n", timeout=120)[0]


faults = []
for route in range(1, 7):
    if (said := with_failing([1], route)) != "60":
        faults.append(f"route {route} gave {said}")
    said = with_failing([0, 1, 2], route)
    # A serial loop has had only one worker, and any other starts without the limit.
    if "disk failed its body's file" not in said and (route, said) != (1, "60"):
        faults.append(f"with no good disk, route {route} gave {said}")
verdict(not faults, "; ".join(faults) or "the node is passed over")
