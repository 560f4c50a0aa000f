// Linked into each program on Tarn, once for each VECTOR_BYTES.

#include <unistd.h>

#include "harness.hpp"

// An executable's definition comes before the library's, so the workers take this machine for one
// whose vectors are no wider.
std::size_t tarn::detail::vector_level() { return VECTOR_BYTES / 32; }

namespace {

constexpr int kSecondsForACase = 120;  // A hang ends the program with SIGALRM.

template <class Number>
constexpr int kVectorBytes = 0;
template <int Bytes>
constexpr int kVectorBytes<tarn::detail::Pack<double, Bytes>> = Bytes;

void check_vector_width() {
  const double bytes = tarn::reduce(tarn::Domain(1), tarn::max, [](Index) {
    return tarn::lanes([](auto one) { return one * kVectorBytes<decltype(one)>; }, 1.0);
  });
  if (bytes != (TARN_WIDER_TARGETS ? VECTOR_BYTES : 16))  // With clang there is one width.
    throw std::runtime_error("the workers don't use the vectors that this test asks for");
}

}  // namespace

// With "--tidy" first, it removes the cases' arrays as it goes.
int run_cases(int count, char** arguments, const std::map<std::string, void (*)()>& cases) {
  // Only a step's loops can run in the program.
  if (const char* policy = std::getenv("TARN_POLICY");
      policy != nullptr && std::string(policy) == "program")
    around_attempt = [](const std::function<void()>& call) { tarn::step(call); };
  const bool tidy = std::string(arguments[1]) == "--tidy";
  for (const std::string name : std::span(arguments, count).subspan(tidy ? 2 : 1)) {
    alarm(kSecondsForACase);
    std::fprintf(stderr, "case %s\n", name.c_str());
    run_case(name, cases);
    if (!tidy) continue;
    for (const tarn::Description& array : tarn::list(name + "/")) tarn::remove(array.name);
  }
  check_vector_width();
  return 0;
}
