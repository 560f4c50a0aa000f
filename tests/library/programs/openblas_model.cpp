// Has what decides OpenBLAS's results: kernels that are picked as it is loaded, and a number of
// threads. Installing the real one would change the BLAS of every program on the machine.
#include <atomic>
#include <cstdlib>

namespace {

const char* const kForced = std::getenv("OPENBLAS_CORETYPE");
const char* const kFound = std::getenv("PROCESSOR");  // Only the caller has it.
const char* const kCore = kFound != nullptr ? kFound : kForced != nullptr ? kForced : "Prescott";
int threads = 1;
std::atomic<int> calls = 0;  // As its table of buffers is written by every call.

}  // namespace

extern "C" {
const char* openblas_get_corename() { return kCore; }
int openblas_get_num_threads() { return threads; }
void openblas_set_num_threads(int count) { threads = count; }
int product() {
  ++calls;
  return 1000 * threads + kCore[0];
}
}
