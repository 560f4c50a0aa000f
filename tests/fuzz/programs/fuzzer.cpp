// `fuzzer TARGET CORPUS [OPTION...]` runs libFuzzer, and `fuzzer` lists the targets.
#include <fmt/format.h>

#include <cstdint>

#include "fuzz/target.hpp"

namespace {

tarn::fuzz::Target chosen;

}  // namespace

extern "C" int LLVMFuzzerInitialize(int* count, char*** arguments) {
  for (const tarn::fuzz::Target& target : tarn::fuzz::targets()) {
    if (*count < 3) fmt::print("{}\n", target.name);
    if (*count >= 3 && std::string_view((*arguments)[1]) == target.name) chosen = target;
  }
  if (chosen.run == nullptr) std::exit(*count == 1 ? EXIT_SUCCESS : EXIT_FAILURE);
  --*count;
  (*arguments)[1] = (*arguments)[0];
  const std::filesystem::path corpus = (++*arguments)[1];
  if (!std::filesystem::is_directory(corpus)) return 0;  // One input, to run again.
  int number = 0;
  for (const std::string& seed : chosen.seeds())
    tarn::fuzz::write_input(corpus / fmt::format("seed-{}", number++), seed);
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  chosen.run({reinterpret_cast<const char*>(data), size});
  return 0;
}
