// Runs bodies that reach heap blocks by pointers which are offset or disguised.
#include <sanitizer/lsan_interface.h>

#include <cstdio>
#include <cstdlib>
#include <map>
#include <string_view>
#include <tarn/tarn.hpp>

using tarn::Index;

namespace {

constexpr Index kSize = 100;
constexpr std::uintptr_t kKey = 0xa5a5'a5a5'a5a5'a5a5;

class Table {
 public:
  explicit Table(Index size) : bits_(reinterpret_cast<std::uintptr_t>(new Index[size]()) ^ kKey) {}
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  Index& operator[](Index k) const { return reinterpret_cast<Index*>(bits_ ^ kKey)[k]; }

 private:
  std::uintptr_t bits_;
};

template <class Body>
Index total(Body body) {
  return tarn::reduce(tarn::Domain{kSize}, tarn::sum, body);
}

const Table kSmall(kSize);
const Table kLarge(1 << 18);

void from_initialisers() {
  for (Index k = 0; k < kSize; ++k) kSmall[k] = 1, kLarge[2000 * k] = 10;
  std::printf("%ld ", total([](Index k) { return kSmall[k] + kLarge[2000 * k]; }));
  total([](Index k) { return kSmall[k] = kLarge[k] = 7; });
  std::printf("%ld\n", kSmall[99] + kLarge[99]);
}

const Table& squares() {
  static const Table kSquares = [] {
    const Table table(kSize);
    for (Index k = 0; k < kSize; ++k) table[k] = k * k;
    return table;
  }();
  return kSquares;
}

std::optional<Table> latest;

void from_bodies() {
  std::printf("%ld ", total([](Index k) { return squares()[k]; }));
  total([](Index k) { return (latest ? *latest : latest.emplace(kSize))[k] = 2 * k; });
  std::printf("%ld %ld ", squares()[9], (*latest)[9]);
  (*latest)[0] = 100;
  std::printf("%ld\n", total([](Index k) { return (*latest)[k]; }));
}

Index calls = 0;

void leaks() {
  tarn::forall(tarn::Domain{100'000}, [](Index) {
    [[maybe_unused]] void* volatile leaked = std::malloc(500);
#ifdef __SANITIZE_ADDRESS__
    __lsan_ignore_object(leaked);  // This leak is meant.
#endif
    ++calls;  // NOLINT(clang-analyzer-unix.Malloc)
  });
  std::printf("%ld\n", calls);
}

}  // namespace

int main(int /*count*/, char** arguments) {
  const std::map<std::string_view, void (*)()> scenarios{
      {"from_initialisers", from_initialisers}, {"from_bodies", from_bodies}, {"leaks", leaks}};
  scenarios.at(arguments[1])();
}
