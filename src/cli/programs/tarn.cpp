#include <cstdio>
#include <exception>

#include "base/os/output.hpp"
#include "cli/commands.hpp"

int main(int argc, char** argv) try {
  const int code = tarn::cli::run(argc, argv);
  if (code == 0) tarn::os::finish_output();
  return code;
} catch (const std::exception& error) {
  std::fflush(stdout);
  std::fprintf(stderr, "tarn: %s\n", error.what());
  return 1;
}
