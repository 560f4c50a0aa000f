// Runs bodies that write or initialise static variables, and prints what they and main see.
#include <fcntl.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <cfenv>
#include <cstdio>
#include <fstream>
#include <map>
#include <mutex>
#include <random>
#include <string_view>
#include <tarn/tarn.hpp>

#include "statistics_library.hpp"

using tarn::Index;

namespace {

constexpr Index kSize = 1000;
const auto kLine = tarn::Domain{kSize}.distributed(tarn::Distribution::block_cyclic, {50});

template <class Body>
Index total(Body body) {
  return tarn::reduce(kLine, tarn::sum, [=](Index i) -> Index { return body(i); });
}

std::int64_t ids[300'000];

void integers() {
  std::mt19937_64 random(1);
  for (std::int64_t& id : ids) id = static_cast<std::int64_t>(random() >> 17);
  ids[7] = reinterpret_cast<std::intptr_t>(ids);
  const auto copy = tarn::create<std::int64_t>("ids", tarn::Domain{std::ssize(ids)});
  tarn::forall(copy.domain(), [=](Index i) { copy(i) = ids[i]; });
  std::puts(std::ranges::equal(copy.get(), ids) ? "same" : "changed");
}

Index calls = 0;
std::vector<Index> multiples;

void counter() {
  for (int loop = 0; loop < 2; ++loop) {
    const Index out_of_turn = total([loop](Index i) {
      const Index turn = calls++;
      if (i % 400 == 399) multiples.push_back(i);
      return turn != loop * kSize + i;
    });
    std::printf("%ld %ld %zu %ld, ", out_of_turn, calls, multiples.size(), multiples.back());
  }
  multiples.push_back(5);
  std::printf("%ld\n", total([](Index i) { return i < 5 ? calls + multiples[i] : 0; }));
}

Index triangle(Index n) {
  static std::mutex mutex;
  static std::map<Index, Index> known{{0, 0}};
  const std::lock_guard lock(mutex);
  for (auto k = std::ssize(known); k <= n; ++k) known[k] = known[k - 1] + k;
  return known[n];
}

void memo() {
  for (const Index kinds : {4, 10})
    std::printf("%ld ", total([kinds](Index i) { return triangle(i % kinds); }));
  std::printf("%ld\n", triangle(11));
}

// It leaves the buffer as it found it, so only protection shows that it writes.
[[gnu::noinline]] Index through_buffer(Index i) {
  static volatile Index buffer[10'000];
  for (volatile Index& place : buffer) place = i;
  Index sum = 0;
  for (volatile Index& place : buffer) sum += std::exchange(place, 0);
  return sum;
}

void scratch() {
  std::printf("%ld\n", total([](Index i) { return through_buffer(i) != 10'000 * i; }));
}

Index day = 0;

Index first_seen(Index i) {
  static const std::vector<Index> kFirst(1 << 18, i);
  return kFirst.back();
}

void constants() {
  for (day = 0; day < 3; ++day)
    std::printf("%ld ", total([](Index i) { return i < 777 ? day : first_seen(i); }));
  std::printf("%ld ", first_seen(0));
  std::printf("%ld\n", total([](Index i) { return library_constant(i + 3); }));
}

Index next_number() {
  static const Index kNumber = ++calls;
  return kNumber;
}

void side_effect() {
  std::printf("%ld\n", total([](Index i) { return i == 600 ? next_number() : calls; }));
}

void failure() {
  try {
    total([](Index i) { return i < 500 ? ++calls : throw std::runtime_error("stop"); });
  } catch (const tarn::Error&) {
    std::printf("%ld ", calls);
  }
  std::printf("%ld\n", total([](Index) { return calls; }));
}

double weight() {
  static const std::vector<double> kWeights{0.5};
  return kWeights[0];
}

void stencil() {
  const auto a = tarn::create<double>("a", kLine);
  tarn::forall(kLine, [=](Index i) { a(i) = 8; });
  const tarn::Stencil<1> shape(1, {tarn::Edge::wrap}, 2);
  tarn::stencil(a, shape, [](auto u) { return weight() * u(1); });
  std::printf("%g\n", a.get()[500]);
}

// The initialiser is first reached in the third sweep, by element 600.
void stencil_order() {
  const auto a = tarn::create<Index>("a", kLine);
  tarn::forall(kLine, [=](Index i) { a(i) = i < 600 ? -kSize : i; });
  tarn::stencil(a, tarn::Stencil<1>(1, {tarn::Edge::clamp}, 5), [](auto u) {
    return u(0) < 0 ? u(0) : u(0) < 2 * kSize ? u(0) + kSize : first_seen(u(0)) + 1;
  });
  std::printf("%ld %ld\n", a.get()[999], first_seen(0));
}

void stencil_counter() {
  const auto a = tarn::create<Index>("a", kLine);
  tarn::stencil(a, tarn::Stencil<1>(1, {tarn::Edge::fixed}, 2),
                [](auto u) { return u(-1) + calls++; });
  std::printf("%ld %ld\n", a.get()[500], calls);
}

void along_order() {
  const auto grid = tarn::Domain{40, 600}.distributed(tarn::Distribution::block_cyclic, {8, 32});
  const auto totals = tarn::create<Index>("totals", tarn::Domain{600});
  tarn::reduce(grid, tarn::along(totals, 0), tarn::sum,
               [](Index y, Index x) { return 50 * y + x < 590 ? 0 : first_seen(1000 * y + x); });
  std::printf("%ld\n", totals.get()[599]);
}

char header[1 << 16];

void system_calls() {
  const auto count = [](auto fill) {
    std::printf("%ld ", total([=](Index i) { return i % 250 == 0 && fill() && header[1] == 'E'; }));
    header[1] = 0;
  };
  static constexpr const char* kFile = "/proc/self/exe";
  count([] {
    const int file = open(kFile, O_RDONLY);
    const bool filled = read(file, header, 16) == 16;
    return close(file) == 0 && filled;
  });
  count([] {
    std::FILE* file = std::fopen(kFile, "r");
    const bool filled = std::fread(header, sizeof header, 1, file) == 1;
    return std::fclose(file) == 0 && filled;
  });
  count([] { return std::ifstream(kFile).read(header, sizeof header).good(); });
  std::printf("%ld\n", total([](Index) {
                static utsname system;
                return uname(&system) == 0;
              }));
}

void flags() {
#ifdef __x86_64__
  asm volatile("lea 0x18ae0f(%%rip), %%rax" : : : "rax");  // The offset has the bytes of STMXCSR.
#endif
  total([](Index i) { return 1 / static_cast<double>(i) > 1; });
  std::printf("%d\n", std::fetestexcept(FE_DIVBYZERO));
}

}  // namespace

int main(int /*count*/, char** arguments) {
  const std::map<std::string_view, void (*)()> scenarios{{"integers", integers},
                                                         {"counter", counter},
                                                         {"memo", memo},
                                                         {"scratch", scratch},
                                                         {"constants", constants},
                                                         {"side_effect", side_effect},
                                                         {"failure", failure},
                                                         {"stencil", stencil},
                                                         {"stencil_order", stencil_order},
                                                         {"stencil_counter", stencil_counter},
                                                         {"along_order", along_order},
                                                         {"system_calls", system_calls},
                                                         {"flags", flags}};
  scenarios.at(arguments[1])();
}
