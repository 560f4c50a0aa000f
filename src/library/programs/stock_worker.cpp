// The worker for callers that have no bodies of their own, such as Python.
#include <cstdio>
#include <cstdlib>

int main() {
  std::fputs("tarn-worker is started by a node, not by hand\n", stderr);
  return EXIT_FAILURE;
}
