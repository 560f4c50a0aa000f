// The worker for callers that have no bodies of their own, such as Python.
#include <cstdio>
#include <cstdlib>
#include <string_view>

int main(int argc, char** argv) {
  const std::string_view option = argc > 1 ? argv[1] : "";
  std::puts(option == "--version" ? "tarn-worker " TARN_VERSION
                                  : "tarn-worker is started by a node, not by hand");
  return option == "--version" || option == "--help" ? EXIT_SUCCESS : EXIT_FAILURE;
}
